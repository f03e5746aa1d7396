#include "control/roll_call.h"

#include <utility>

namespace taketurns {
namespace {

// In queue budgets. The overshoots of bursts that begin are over sooner.
constexpr double kLeastTimeNearFull = 1.45;
constexpr double kRest = 1500;  // Of a flow that seldom answers.
// The silence goes on after the queue has drained, until flows that sample it seldom have seen that too.
constexpr double kLinger = 0.67;
// As multiples of the time that the queue takes to drain. A paced stranger lets it drain too, but more slowly.
constexpr double kAskersSilence = 1;
constexpr double kOthersSilence = 3.15;

}  // namespace

RollCall::RollCall(Duration queue_budget) : budget_(to_seconds(queue_budget)) {}

RollCall::Answer RollCall::on_delay(Duration queueing, Time sent, Time now, Duration elapsed, Role role,
                                    const Marks& marks) {
  const bool asks = role == Role::asks;
  const bool answers = !answered_ && (role == Role::answers || now >= rested_at_);
  if (is_silent()) return listen(in_budgets(queueing) < marks.drained, sent, now);
  if (in_budgets(queueing) <= marks.near_full) {
    near_full_for_ = 0;
    answered_ = false;
  } else if ((near_full_for_ += in_budgets(elapsed)) >= kLeastTimeNearFull && (asks || answers)) {
    silent_until_ = now + from_seconds(to_seconds(queueing) * (asks ? kAskersSilence : kOthersSilence));
    rested_at_ = now + from_seconds(kRest * budget_);
    drained_ = false;
    answered_ = true;
    near_full_for_ = 0;
  }
  return Answer::none;
}

RollCall::Answer RollCall::listen(bool drained, Time sent, Time now) {
  if (drained && !std::exchange(drained_, true)) silent_until_ = now + from_seconds(kLinger * budget_);
  if ((drained_ ? now : sent) < silent_until_) return Answer::none;
  silent_until_.reset();
  return drained_ ? Answer::own_kind : Answer::stranger;
}

}  // namespace taketurns
