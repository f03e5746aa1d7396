// The part of Outbox that says what it waits for, and finds waits of the applications for each other.
#include "stream/outbox.h"

namespace taketurns {
namespace {

// A short timeout is for noticing a dead peer. Another thread or a timer still gets this long to end a mutual wait.
constexpr Duration kMinMutualWait = std::chrono::seconds(10);

}  // namespace

// An application that flushes small messages will likely do so again, so the receiver is told only the first time.
void Outbox::set_flushing(bool flushing) {
  waits_.set_flushing(flushing);
  const Cursor end = queue_.end();
  if (!flushing || durability_ || is_over() || end.ended || end.messages <= verified_commit_.messages) return;
  // The receiver may commit the last message alone. Once that is released, its size is unknown.
  const bool is_held = end.messages > queue_.base().messages;
  if (is_held && queue_.bytes_of(end.messages - 1).size() >= Progress::kSmallCommitBytes) return;
  const Time now = context_.clock.now();
  if (std::exchange(awaits_commits_until_, now + kHeartbeat) <= now && has_answer()) request_soon();
}

Waiting::For Outbox::obstacle() const {
  if (seek_request_) return Waiting::For::application;
  // Beyond the receiver's commit, it is the receiving application that has yet to act.
  const uint64_t queued = queue_.end().messages;
  const bool lacks_proof = queued > acknowledged_.messages || (waits_.is_flushing() && is_unconfirmed());
  if (is_replaying() && lacks_proof && queued <= answer_.committed.messages) {
    return Waiting::For::application;
  }
  if (!is_verified()) return Waiting::For::nothing;
  return queue_.lacks_credit(credit_) ? Waiting::For::credit : Waiting::For::nothing;
}

Impasse Outbox::impasse() const {
  const Waiting own = waiting();
  // An application that has seen a request to seek is only slow. One that has not takes its messages for under way.
  const bool is_behind = !seek_request_ || is_before(answer_.held, dropped_unseen_);
  if (own.what == Waiting::For::application && is_behind) return {Impasse::Kind::sender_is_behind, own.time};
  return is_over() ? Impasse{} : waits_.impasse(context_.clock.awake());
}

// Another thread, a signal or a deadline may end any other wait of the applications for each other. So those fail no
// stream.
Duration Outbox::hopeless_for(const Impasse& impasse) const {
  using Kind = Impasse::Kind;
  if (impasse.kind == Kind::sender_is_behind) return waits_.is_flushing() && !seek_request_ ? impasse.time : Duration{};
  return impasse.kind == Kind::all_are_sending && waits_.is_full_after_growing() ? impasse.time : Duration{};
}

bool Outbox::give_up_mutual_wait() {
  const Time now = context_.clock.awake();
  if (std::min(waits_.impasse(now).time, now - gave_up_waiting_at_) < std::max(timeout_, kMinMutualWait)) return false;
  gave_up_waiting_at_ = now;
  return true;
}

void Outbox::watch_for_impasse(const Status& status, uint64_t handed_over) {
  const Time now = context_.clock.awake();
  const SenderWaits::Situation own{.own_token = fence_.credentials().incarnation,
                                   .is_all_read = handed_over >= queue_.end().messages,
                                   .unread = now - unread_since_,
                                   .now = now,
                                   .expires = end_of_reported_wait()};
  if (waits_.on_status(status, own)) watch_wait();
}

}  // namespace taketurns
