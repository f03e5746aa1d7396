#include "control/roll_call.h"

#include <algorithm>

namespace taketurns {
namespace {

// Delays and times are in queue budgets.

constexpr double kNearFull = 0.63;
constexpr double kEmpty = 0.04;
// The overshoots of bursts that begin are over sooner.
constexpr double kLeastTimeNearFull = 1.6;
// As multiples of the time that the queue takes to drain. A paced stranger lets it empty too, but more slowly.
constexpr double kAskersSilence = 1.1;
constexpr double kOthersSilence = 2.5;
constexpr double kRest = 200;  // Of a flow that seldom answers.

}  // namespace

RollCall::RollCall(Duration queue_budget) : budget_(to_seconds(queue_budget)) {}

bool RollCall::has_room(Duration queueing) const { return !is_silent() && in_budgets(queueing) <= kNearFull; }

bool RollCall::is_empty(Duration queueing) const { return in_budgets(queueing) < kEmpty; }

RollCall::Answer RollCall::on_delay(Duration queueing, Time sent, Time now, Duration elapsed, Role role) {
  const bool asks = role == Role::asks;
  const bool answers = !answered_ && (role == Role::answers || now >= rested_at_);
  if (is_silent()) return listen(queueing, sent);
  if (has_room(queueing)) {
    near_full_for_ = 0;
    answered_ = false;
  } else if ((near_full_for_ += in_budgets(elapsed)) >= kLeastTimeNearFull && (asks || answers)) {
    silent_until_ = now + from_seconds(to_seconds(queueing) * (asks ? kAskersSilence : kOthersSilence));
    rested_at_ = now + from_seconds(kRest * budget_);
    answered_ = true;
    near_full_for_ = 0;
  }
  return Answer::none;
}

RollCall::Answer RollCall::listen(Duration queueing, Time sent) {
  if (!is_empty(queueing) && sent <= silent_until_) return Answer::none;
  silent_until_.reset();
  return is_empty(queueing) ? Answer::own_kind : Answer::stranger;
}

}  // namespace taketurns
