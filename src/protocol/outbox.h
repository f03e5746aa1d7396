#pragma once

#include "protocol/burst_account.h"
#include "protocol/send_queue.h"
#include "protocol/stream_end.h"

namespace taketurns {

class OutboundFlow;

/// The sending end of a stream. It attaches to each new session of its flow. Before it sends or acknowledges anything
/// there, it verifies by digest that its bytes continue the ones that the receiver has.
class Outbox final : public SendStream, public StreamEnd {
 public:
  Outbox(Context& context, OutboundFlow& flow, std::string name, const SenderOptions& options);
  ~Outbox() override;

  StreamState state() const override { return state_; }
  StreamStatus status() const override { return describe(); }
  Cursor acknowledged() const override { return acknowledged_; }
  void abort(std::string_view reason) override { fail(ErrorCode::aborted, reason); }
  void report_disk_wait(Duration time) override { note_disk_wait(time); }
  void send(Payload message) override { enqueue(std::move(message), false); }
  void finish() override { enqueue({}, true); }
  Cursor queued() const override { return queue_.end(); }
  uint64_t handed_over() const override { return std::max(handed_over_, queue_.base().messages); }
  void set_flushing(bool flushing) override { is_flushing_ = flushing; }
  Duration note_full_queue() override;
  std::optional<Cursor> seek_request() const override { return seek_request_; }
  void seek(const Cursor& place) override;

  bool urgent() const { return urgent_; }
  const Binding& binding() const { return binding_; }
  void on_new_session();
  void on_frame(const Answer& answer);
  void on_frame(const Status& status);
  void on_frame(const Detached& detached);
  void on_frame(const Reset& reset);

  /// Returns the next fragment that may be sent, if any.
  std::optional<Fragment> peek(uint32_t max_length) {
    return is_verified() && !queue_.contradicts_known_prefix() ? queue_.peek(max_length, credit_) : std::nullopt;
  }
  SendQueue& queue() { return queue_; }
  bool waits_for_credit();
  /// The bytes that this stream adds to its flow's backlog.
  Bytes backlog() const { return burst_.counted(); }
  /// Call this after taking fragments from the queue, or reporting them received or lost.
  void on_queue_changed();

 private:
  /// How far the stream has come under its current binding. Each new binding starts again from `offered`.
  enum class Attachment : uint8_t {
    offered,   ///< The receiver has not answered the Offer.
    answered,  ///< The queue's digest has yet to be checked at the receiver's position, or the stream has failed.
    verified,  ///< The queue continues the receiver's bytes, so data may be sent.
  };

  /// How far the sender has come in telling the receiver of a saved end or a failure.
  enum class Closing : uint8_t {
    not_begun,
    lingering,  ///< Requests are repeated until `linger_until_`.
    done,       ///< The receiver knows, or the time has run out. No more requests are sent.
  };

  std::optional<Address> peer() const override;
  std::string describe_peer() const override;
  void on_failed() override;
  void on_saved() override;
  bool needs_no_peer() const override;
  Waiting::For obstacle() const override;
  std::string_view describe_silence() const override;

  /// The position that this or an earlier incarnation saved as acknowledged. The queue may not have reached it yet, and
  /// may turn out to hold other bytes.
  const Cursor& saved() const { return file_.saved().cursor; }
  void unregister() noexcept;
  void enqueue(Payload message, bool is_end);
  void rebind();
  void prepare_to_finish_alone();
  void align();
  void reconcile();
  bool has_answer() const { return attachment_ != Attachment::offered; }
  bool is_verified() const { return attachment_ == Attachment::verified; }
  bool is_replaying() const { return attachment_ == Attachment::answered && !seek_request_; }
  void check_replay(const Cursor& commit);
  void follow_commit(const Cursor& committed);
  void follow_acknowledgement();
  void follow_hand_over(uint64_t messages);
  void diverge(const Cursor& place);
  void report_to_burst();
  void stop_lingering();
  void send_request();
  void request_soon();
  void request_early_if_blocked();

  OutboundFlow& flow_;
  const bool urgent_;
  SendQueue queue_;
  BurstAccount burst_;
  std::optional<Cursor> seek_request_;
  std::optional<Cursor> last_verified_commit_;  // This keeps `verified_commit_` across changes of binding.
  Cursor acknowledged_;                         // This covers a queued message only if that very message was committed.
  uint64_t handed_over_ = 0;
  Time unread_since_;  // Messages have waited since then, by Clock::awake(), and none has been handed over.

  Binding binding_;
  Attachment attachment_ = Attachment::offered;
  Answer answer_;                  // This is valid once answered. Its `committed` follows each Status.
  Cursor acknowledged_at_attach_;  // What had been acknowledged when the Answer arrived.
  Cursor verified_commit_;         // The receiver's latest commit that is known to match this sender's bytes.
  Cursor reported_commit_;         // The latest verified commit that is saved here. Progress frames carry it.
  Credit credit_;
  bool receiver_lacks_end_ = false;  // The receiver had not committed the end when it was last heard.

  Timer request_timer_;
  Timer early_request_timer_;  // This sends a request early, unless a new commit is heard first.
  Duration retry_interval_{};
  bool awaits_status_ = false;
  Closing closing_ = Closing::not_begun;
  Time linger_until_;  // This is measured by Clock::awake().
};

}  // namespace taketurns
