// The part of Outbox that says what it waits for, and finds waits of the applications for each other.
#include "stream/outbox.h"

namespace taketurns {

Waiting::For Outbox::obstacle() const {
  if (seek_request_) return Waiting::For::application;
  // Beyond the receiver's commit, it is the receiving application that has yet to act.
  const uint64_t queued = queue_.end().messages;
  if (is_replaying() && queued > acknowledged_.messages && queued <= answer_.committed.messages) {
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
  const Time now = context_.clock.awake();
  if (mutual_wait_ == Impasse::Kind::none || now >= mutual_wait_expires_ || is_over()) return {};
  return {mutual_wait_, now - mutual_wait_began_};
}

// Another thread, a signal or a deadline may end any other wait of the applications for each other. So those only show.
Duration Outbox::hopeless_for(const Impasse& impasse) const {
  using Kind = Impasse::Kind;
  if (impasse.kind == Kind::sender_is_behind) return is_flushing_ && !seek_request_ ? impasse.time : Duration{};
  return impasse.kind == Kind::all_are_sending && is_full_after_growing_ ? impasse.time : Duration{};
}

void Outbox::watch_for_impasse(const Status& status, uint64_t handed_over) {
  using Kind = Impasse::Kind;
  if (blocked_threads_ == 0 && !is_flushing_) return;
  const Time now = context_.clock.awake();
  const auto note = [&](Kind kind, Duration lasted) {
    const bool is_new = std::exchange(mutual_wait_, kind) == Kind::none || now >= mutual_wait_expires_;
    if (is_new) mutual_wait_began_ = now - lasted;
    mutual_wait_expires_ = end_of_reported_wait();
    watch_wait();
  };
  const bool is_all_read = handed_over >= queue_.end().messages;
  const bool awaits_commit = is_all_read && is_flushing_ && status.wants_more;
  if (awaits_commit && !sends_while_blocked_) note(Kind::no_commit, {});

  // A send may yet go on when its queue grows, and a flush when the receiver's disk has saved a commit.
  const Duration waited = now - unread_since_;
  if (waited < (is_flushing_ ? kStallAfter / 2 : kStallAfter) || (is_all_read && !is_flushing_)) return;
  const WaitToken& heard = status.blocked_send;
  const uint64_t own = fence_.credentials().incarnation;
  const bool may_go_on =
      status.waiting.read().what == Waiting::For::disk || (!is_flushing_ && waited < 2 * kStallAfter);
  const bool are_all_sending = !is_all_read && !heard.passed_a_receive;
  if ((heard.value == own || heard.ring_age > Duration{}) && (are_all_sending || !may_go_on)) {
    const Kind kind = awaits_commit ? Kind::no_commit : are_all_sending ? Kind::all_are_sending : Kind::deadlock;
    note(kind, are_all_sending && !is_flushing_ ? std::min(heard.ring_age, waited) : waited);
  }
  if (is_all_read && may_go_on) return;
  const bool is_in_ring = heard.value == own && mutual_wait_ != Kind::none && now < mutual_wait_expires_;
  const WaitToken fresh{own, 0, is_in_ring ? now - mutual_wait_began_ : Duration{}};
  context_.waits.pass_on(heard.value > own ? heard : fresh, now, end_of_reported_wait());
}

}  // namespace taketurns
