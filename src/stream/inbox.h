#pragma once

#include "stream/mutual_waits.h"
#include "stream/reassembly.h"
#include "stream/stream_end.h"

namespace taketurns {

class InboxTable;

/// The receiving end of a stream. It outlives the sessions that it is attached to.
class Inbox final : public ReceiveStream, public StreamEnd {
 public:
  /// An ephemeral stream forgets its epochs when it closes, but old Offers may still arrive. So every ephemeral inbox
  /// of an endpoint issues epochs above the shared `ephemeral_epoch`, and raises it.
  Inbox(Context& context, std::string name, const ReceiverOptions& options, uint64_t& ephemeral_epoch);
  ~Inbox() override;

  StreamState state() const override { return state_; }
  StreamStatus status() const override { return describe(); }
  PeerDetails peer_details() const override;
  Cursor acknowledged() const override { return state_ == StreamState::finished ? committed_ : acknowledged_; }
  void abort(std::string_view reason) override { fail(ErrorCode::aborted, reason); }
  void report_disk_wait(Duration time) override;
  void post(std::span<std::byte> buffer) override;
  void withdraw() override { reassembly_.withdraw(); }
  Bytes arrived() const override { return reassembly_.arrived(); }
  std::optional<Message> receive() override;
  bool has_message() const override { return reassembly_.has_message() && (!durability_ || holds_lease()); }
  void commit(const Cursor& end) override;
  void hurry_commits() override {
    if (status_owed_) owe_status({});
  }
  bool is_asleep() const override { return may_sleep(); }
  Cursor committed() const override { return committed_; }
  void confirm_position() override;
  void set_blocked(bool blocked) override { waits_.set_blocked(blocked); }

  /// Handles an Offer whose binding `session` has not seen before.
  void on_offer(InboxTable& session, const Offer& offer);
  void on_offer_repeated();
  void on_progress(const Progress& progress);
  void on_confirmation(const Confirmation& confirmation);
  void on_reset(const Reset& reset);
  void on_detached();

  /// From now on, whoever calls post() sees to Reassembly::continue_post().
  void leave_copies_to_caller() { caller_continues_posts_ = true; }
  Reassembly& reassembly() { return reassembly_; }
  void on_fragment(uint64_t message, const DataHeader& header, ByteSpan bytes);
  /// Whether the stream's end has arrived, and the sender has yet to confirm its commit.
  bool is_ending() const { return reassembly_.whole().ended && !acknowledged_.ended && !is_over(); }
  /// Whether the application has posted a buffer that is still unfilled, or is blocked in a receive.
  bool expects_data() const {
    return !is_over() && (waits_.is_blocked() || reassembly_.credit().posted_below > reassembly_.whole().messages);
  }
  /// The Status that the sender is owed, if any.
  std::optional<Status> take_status();

 private:
  StreamPlumbing* plumbing() override { return this; }
  std::optional<Address> peer() const override;
  void on_failed() override;
  void on_saved() override;
  bool needs_no_peer() const override;
  void on_watched(Duration time_left) override;
  Waiting::For obstacle() const override;
  Impasse impasse() const override { return impasse_; }

  bool admit(InboxTable& session, const Offer& offer);
  /// Whether the sender is the latest attempt, and was not opened before the present one. If not, it sends the reply.
  bool is_senders_turn(InboxTable& session, const Offer& offer);
  void leave_last_words();
  bool can_answer() const {
    return is_position_confirmed_ && has_saved_itself() && settled_epoch() == fence_.credentials().peer_epoch;
  }
  bool wants_more() const;
  WaitToken blocked_send() const;
  void pass_on(WaitToken token);
  /// `cause` is replaced if the stream is over.
  Detached detached(const Binding& binding, Detached::Cause cause) const;
  void answer();
  Status keepalive(const Binding& binding) const;
  void send_status();
  void send_failure(const Reset& failure);
  void detach();
  void assert_invariants() const;
  void follow_rest(const Progress& progress);
  void owe_status(Duration within);
  Duration stamp() const { return durability_ ? durability_->lease.stamp() : Duration{}; }

  // inbox_durability.cpp resumes, saves commits and keeps the lease.
  void resume(const ReceiverOptions& options);
  void record_sender(const Offer& offer);
  uint64_t issuer_for(uint64_t incarnation, uint64_t version, const Cursor& place) const;
  void save_commit();
  /// The latest sender epoch that is safe to reveal, which is normally the latest one on disk.
  uint64_t settled_epoch() const;
  bool holds_lease() const;
  void follow_echo(Duration echo);
  void ask_to_hand_over();
  void on_looked() override;
  void on_peer_replaced() override;
  void drop_unreceived();
  /// The last remembered commit within the messages that the sender has queued again, if it is behind the commit.
  std::optional<Cursor> replayed_place() const;

  Reassembly reassembly_;
  Ring<Cursor> uncommitted_;  // The ends of the messages handed over since the last commit.
  Cursor committing_;
  Cursor committed_;
  Cursor acknowledged_;
  const bool prompt_commits_;
  bool sender_awaits_commits_ = false;
  bool sender_is_patient_ = false;
  bool sender_seeks_ = false;  // Such a sender repeats no message that this end has.
  uint64_t& ephemeral_epoch_;
  bool is_position_confirmed_;
  uint64_t sender_acknowledged_ = 0;
  Time last_arrival_;  // Of anything from the attached sender. It is measured by Clock::awake().
  ReceiverWaits waits_{context_.waits};
  Impasse impasse_;

  InboxTable* session_ = nullptr;
  Binding binding_;
  std::optional<Address> last_peer_;
  Answer answer_;       // The position at the time of attaching, from which the sender resumes however late it hears.
  Time sender_opened_;  // It seems later by the delay of its Offer.
  bool answer_accepted_ = false;  // The sender has accepted the answer.
  bool caller_continues_posts_ = false;
  bool status_owed_ = false;
  Credit announced_;
  std::unique_ptr<ClosedReceivers::Failure> predecessor_;  // That of the last of this name to have a sender.
  uint64_t replayed_ = 0;                                  // The sender's latest Progress::replayed.
};

}  // namespace taketurns
