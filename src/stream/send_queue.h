#pragma once

#include <utility>

#include "context/pins.h"
#include "durable/digest_parts.h"
#include "durable/known_prefix.h"
#include "path/loss_recovery.h"
#include "stream/data_passage.h"

namespace taketurns {

/// Holds a sender's messages until the receiver commits them. It chooses what to send next, and keeps their digest.
class SendQueue {
 public:
  SendQueue(const Cursor& start, Digest function, const KnownPrefix& known = {}) : parts_(function), known_(known) {
    reset(start);
  }

  /// These are the cursors before the first message held and after the last. The digest of end() may still be zero.
  const Cursor& base() const { return base_; }
  Cursor end() const { return messages_.empty() ? base_ : messages_.back().end; }
  /// The number of messages whose end has its digest. It may lag behind sending until settle_digest().
  uint64_t digested() const { return digested_.message; }
  /// Whether bytes that must be digested ahead of sending still wait for digest_some(). Nothing new is sent meanwhile.
  bool is_digesting() const { return digested_ < digest_due_; }
  /// The cursor before `message`, which must lie from base() to end().
  const Cursor& before(uint64_t message) const { return message == base_.messages ? base_ : at(message - 1).end; }
  /// Payload that the receiving host does not yet have.
  Bytes unreceived() const { return unreceived_; }
  /// Recounts unreceived() from the messages, to check the running total.
  Bytes recount_unreceived() const;
  /// Payload that has reached the receiving host since the last call.
  Bytes take_received() { return std::exchange(received_, {}); }
  /// Whether any payload is in flight, or lost and yet to be sent again.
  bool has_outstanding() const;
  /// Whether the queued bytes differ from the known prefix.
  bool contradicts_known_prefix() const { return known_.is_contradicted(); }
  /// Whether the next message waits until enough is queued to check it against the known prefix.
  bool is_held_back() const {
    return has_unsent() && !is_digesting() && !known_.lets_pass(at(next_.message).end.bytes);
  }
  KnownPrefix& known_prefix() { return known_; }

  void push(Payload payload, bool is_end);
  void reset(const Cursor& start);
  /// Sends from `message` on, which may not have been queued yet. Earlier ones are only digested.
  void send_from(uint64_t message);
  void release_before(uint64_t message);
  /// Digests what is due, up to one step more than `allowance`, and returns how much of the allowance is left.
  size_t digest_some(size_t allowance);
  /// Brings the digest up to what has been sent before `message`, without waiting for the tasks that it was left to.
  void settle_digest(uint64_t message = UINT64_MAX) { digest_until(std::min(left_to_tasks_, Position{message})); }
  DigestParts& digest_parts() { return parts_; }

  /// Lost fragments come first.
  std::optional<Fragment> peek(uint32_t max_length, const Credit& credit);
  /// Takes what peek() gave. Returns whether its digest is left to the task, which should add it to digest_parts().
  bool take(const Fragment& fragment, bool is_for_task = false);
  bool has_lost() const { return !lost_.empty(); }
  bool has_unsent() const { return next_.message < base_.messages + messages_.size(); }
  bool lacks_credit(const Credit& credit) const {
    return has_unsent() && !credit.covers(next_.message, before(next_.message).bytes, is_end(next_.message));
  }
  ByteSpan bytes_of(uint64_t message) const { return at(message).payload.bytes; }
  bool is_end(uint64_t message) const { return at(message).end.ended; }
  bool ends_message(const Fragment& part) const { return part.offset + part.length == bytes_of(part.message).size(); }
  /// All that is queued from the start of `part` on.
  size_t bytes_from(const Fragment& part) const { return end().bytes - before(part.message).bytes - part.offset; }

  /// Tasks that seal these messages pin them here.
  Pins& pins() { return pins_; }

  void on_received(const Fragment& fragment);
  void on_lost(const Fragment& fragment, const LostData& packet);
  /// The receiver has the first `messages` whole, even if copies of their fragments are lost.
  void on_handed_over(uint64_t messages);
  /// This is set if several packets have been lost since any as large arrived.
  std::optional<LostData> blocked_since() const {
    return losses_in_a_row_ >= kBlockingLosses ? std::optional(lost_in_a_row_) : std::nullopt;
  }

 private:
  static constexpr uint64_t kBlockingLosses = 3;
  // This is long enough to be fast, and short enough to stay in the cache for the cipher.
  static constexpr size_t kDigestStep = 32 << 10;

  struct Queued {
    Payload payload;
    Cursor end;
    uint32_t unreceived = 0;
  };
  using Position = MessagePosition;

  Queued& at(uint64_t message) { return messages_[message - base_.messages]; }
  const Queued& at(uint64_t message) const { return messages_[message - base_.messages]; }
  bool has_arrived(const Fragment& fragment) const { return fragment.message < std::max(arrived_, base_.messages); }
  void drop_needless_losses();
  void count_as_received(const Fragment& fragment);
  bool digest_taken(const Fragment& fragment, bool is_for_task);
  void join_parts();
  /// An offset at or past the end of the message gives the start of the next.
  Position position_in(uint64_t message, uint64_t offset) const;
  void start_digest_until(Position position);
  void digest_until(Position position);

  DigestParts parts_;
  KnownPrefix known_;
  Cursor base_;
  Ring<Queued> messages_;
  Ring<Fragment> lost_;
  uint64_t losses_in_a_row_ = 0;
  LostData lost_in_a_row_;
  struct {
    Fragment fragment;
    uint32_t datagram = 0;
    uint32_t repaired = 0;  // How many of its bytes have arrived since.
  } last_loss_;
  uint64_t arrived_ = 0;  // The receiver is known to have this many messages.
  Position next_;
  Position digested_;
  Position digest_due_;
  Position left_to_tasks_;  // The bytes from `digested_` up to here have been sent, and their parts are awaited.
  Cursor running_;          // This has the bytes and the digest at `digested_`.
  Bytes unreceived_;
  Bytes received_;
  Pins pins_;  // This is destroyed first, so that it waits for tasks before the messages are freed.
};

}  // namespace taketurns
