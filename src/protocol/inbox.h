#pragma once

#include "protocol/commit_history.h"
#include "protocol/reassembly.h"
#include "protocol/stream_end.h"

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
  Cursor acknowledged() const override { return state_ == StreamState::finished ? committed_ : acknowledged_; }
  void abort(std::string_view reason) override { fail(ErrorCode::aborted, reason); }
  bool sender_is_deaf() const override { return context_.clock.now() < deaf_until_; }
  void report_disk_wait(Duration time) override { note_disk_wait(time); }
  void post(std::span<std::byte> buffer) override;
  void withdraw() override { reassembly_.withdraw(); }
  std::optional<Message> receive() override;
  bool has_message() const override { return reassembly_.has_message(); }
  void commit(const Cursor& end) override;
  Cursor committed() const override { return committed_; }

  /// Handles an Offer whose binding `session` has not seen before.
  void on_offer(InboxTable& session, const Offer& offer);
  void on_offer_repeated();
  void on_progress(const Progress& progress);
  void on_reset(const Reset& reset) { fail(reset); }
  void on_detached();

  /// From now on, whoever calls post() sees to Reassembly::continue_post().
  void leave_copies_to_caller() { caller_continues_posts_ = true; }
  Reassembly& reassembly() { return reassembly_; }
  void on_fragment(uint64_t message, const DataHeader& header, ByteSpan bytes);
  /// The Status that the sender is owed, if any.
  std::optional<Status> take_status();

 private:
  std::optional<Address> peer() const override;
  void on_failed() override;
  void on_saved() override;
  bool needs_no_peer() const override;
  Waiting::For obstacle() const override;

  bool admit(InboxTable& session, const Offer& offer);
  /// The latest sender epoch that is safe to reveal, which is normally the latest one on disk.
  uint64_t settled_epoch() const;
  void answer();
  void send_keepalive();
  void send_failure(const Reset& failure);
  void detach();
  void owe_status(Duration within);

  Reassembly reassembly_;
  Ring<Cursor> uncommitted_;  // The ends of the messages handed over since the last commit.
  CommitHistory history_;
  Cursor committing_;
  Cursor committed_;
  Cursor acknowledged_;
  const bool prompt_commits_;
  uint64_t& ephemeral_epoch_;
  Time deaf_until_{};

  InboxTable* session_ = nullptr;
  Binding binding_;
  std::optional<Address> last_peer_;
  Answer answer_;  // The position at the time of attaching, from which the sender resumes however late it hears.
  bool answer_accepted_ = false;  // The sender has accepted the answer.
  bool caller_continues_posts_ = false;
  bool status_owed_ = false;
  Credit announced_;
  uint64_t replayed_ = 0;  // The sender's latest Progress::replayed.
};

}  // namespace taketurns
