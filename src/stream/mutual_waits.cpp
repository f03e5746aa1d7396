#include "stream/mutual_waits.h"

#include <cassert>
#include <utility>

namespace taketurns {

Impasse SenderWaits::impasse(Time now) const {
  return kind_ == Impasse::Kind::none || now >= expires_ ? Impasse{} : Impasse{kind_, now - began_};
}

void SenderWaits::set_blocked(bool blocked) {
  blocked_threads_ += blocked ? 1 : -1;
  endpoint_.sends += blocked ? 1 : -1;
  assert(0 <= blocked_threads_ && blocked_threads_ <= endpoint_.sends);
}

void SenderWaits::set_flushing(bool flushing) {
  if (std::exchange(is_flushing_, flushing) != flushing) endpoint_.sends += flushing ? 1 : -1;
}

void SenderWaits::on_queued() {
  end_impasse();
  is_full_after_growing_ = has_found_queue_full_ = false;
  sends_while_blocked_ |= blocked_threads_ > 0;
  is_used_during_waits_ |= endpoint_.sends + endpoint_.receives > 0;
}

void SenderWaits::on_full_queue(bool has_grown) {
  has_found_queue_full_ = true;
  is_full_after_growing_ = has_grown;
}

bool SenderWaits::on_status(const Status& status, const Situation& own) {
  using Kind = Impasse::Kind;
  if (blocked_threads_ == 0 && !is_flushing_) return false;
  bool is_shown = false;
  const auto note = [&](Kind kind, Duration lasted) {
    if (impasse(own.now).kind == Kind::none) began_ = own.now - lasted;
    kind_ = kind;
    expires_ = own.expires;
    is_shown = true;
  };
  const bool awaits_commit = own.is_all_read && (is_flushing_ || has_found_queue_full_) && status.wants_more;
  if (awaits_commit && !sends_while_blocked_) note(is_flushing_ ? Kind::no_commit : Kind::too_much_uncommitted, {});

  // A send may yet go on when its queue grows, and a flush when the receiver's disk has saved a commit.
  if (own.unread < (is_flushing_ ? stall_after_ / 2 : stall_after_) || (own.is_all_read && !is_flushing_))
    return is_shown;
  const bool may_go_on =
      status.waiting.read().what == Waiting::For::disk || (!is_flushing_ && own.unread < 2 * stall_after_);
  const WaitToken& heard = status.blocked_send;
  const bool has_come_back = heard.value == own.own_token;
  const bool are_all_sending = !own.is_all_read && !heard.passed_a_receive;
  if ((has_come_back || heard.ring_age > Duration{}) && (are_all_sending || !may_go_on)) {
    const Kind kind = awaits_commit ? Kind::no_commit : are_all_sending ? Kind::all_are_sending : Kind::deadlock;
    note(kind, are_all_sending && !is_flushing_ ? std::min(heard.ring_age, own.unread) : own.unread);
  }
  if (own.is_all_read && may_go_on) return is_shown;
  const WaitToken fresh{own.own_token, 0, has_come_back ? impasse(own.now).time : Duration{}};
  endpoint_.pass_on(heard.value > own.own_token ? heard : fresh, own.now, own.expires);
  return is_shown;
}

WaitToken ReceiverWaits::token(bool owes_receive, bool owes_commit, Time now) const {
  const WaitToken token = endpoint_.token(now);
  if (owes_receive && !token.passed_a_receive && !receives_while_sending_) return token;
  return (owes_receive || owes_commit) && !is_used_during_waits_ ? token : WaitToken{};
}

void ReceiverWaits::set_blocked(bool blocked) {
  blocked_threads_ += blocked ? 1 : -1;
  endpoint_.receives += blocked ? 1 : -1;
  assert(0 <= blocked_threads_ && blocked_threads_ <= endpoint_.receives);
}

// A blocked call takes its own message.
void ReceiverWaits::on_received() {
  receives_while_sending_ |= endpoint_.sends > 0;
  is_used_during_waits_ |= endpoint_.sends + endpoint_.receives > blocked_threads_;
}

void ReceiverWaits::on_committed() {
  commits_while_blocked_ |= blocked_threads_ > 0;
  is_used_during_waits_ |= endpoint_.sends + endpoint_.receives > 0;
}

}  // namespace taketurns
