#include "control/starvation_guard.h"

#include <algorithm>
#include <utility>

#include "control/queue_levels.h"

namespace taketurns {
namespace {

// Queues, and the times of transfers, are in queue budgets.

// A flow sees the sum of the queues on its path, of which a roll call drains only one.
constexpr double kDrainedPerTrunk = 0.09;
constexpr double kNearFullPerTrunk = 0.19;

// Time at less than this share of the path counts as starvation. Beside a known stranger, a third would be too little.
constexpr double kStarvedShare = 0.21;
constexpr double kWaryStarvedShare = 0.48;
constexpr double kLargestShare = 0.88;
// A burst cannot be timed more finely than the queues that it meets.
constexpr double kCoarseness = 1.18;
// Transfers shorter than this fill the queue in crowds, and silence costs them most. They seldom answer a call, and
// their waits count for little.
constexpr double kShortTransfer = 3.3;
constexpr double kShortWaitWeight = 0.041;
// A burst that begins during a call passes for a faint stranger. A transfer longer than this can afford to ask again.
constexpr double kLongTransfer = 10;

}  // namespace

void StarvationGuard::on_burst() {
  if (burst_.is_watched && !burst_.has_claimed) trust_.on_burst_ended(burst_.starved);
  claim_.on_burst();
  handover_ = {};
  burst_ = {};
}

void StarvationGuard::on_delay(Time sent, Time now, Duration elapsed, double round_trips) {
  const double queue = in_budgets(flow_.path.queueing());
  const double served = in_budgets(std::exchange(received_, {}) / flow_.path_rate());
  if (!is_silent()) burst_.is_held &= queue > kHeldQueue;
  if (burst_.is_held) trust_.on_still_held(in_budgets(elapsed));
  if (claim_.kind() == Claim::Kind::none) wait(queue, in_budgets(elapsed), served);
  if (!is_silent()) claim_.follow(queue, marks().near_full - queue, round_trips);
  if (burst_.is_settled && !is_silent()) return;

  const RollCall::Answer answer = roll_call_.on_delay(flow_.path.queueing(), sent, now, elapsed, role(), marks());
  if (answer == RollCall::Answer::own_kind) on_own_kind();
  if (answer == RollCall::Answer::stranger) on_stranger(queue);
}

RollCall::Marks StarvationGuard::marks() const {
  const int others = flow_.trunks() - 1;
  return {.near_full = kNearFullQueue + kNearFullPerTrunk * others, .drained = kEmptyQueue + kDrainedPerTrunk * others};
}

RollCall::Role StarvationGuard::role() const {
  if (claim_.kind() != Claim::Kind::none) return RollCall::Role::asks;
  return burst_.is_short ? RollCall::Role::answers_seldom : RollCall::Role::answers;
}

// `served` is the time that the path would have taken for what has arrived in the time `elapsed`.
void StarvationGuard::wait(double queue, double elapsed, double served) {
  const std::optional<BurstProgress> burst = flow_.bursts.progress();
  if (!burst) return;
  const int flows = flow_.bursts.busy_flows();
  const double solo = in_budgets(burst->size / flow_.path_rate());
  burst_.is_long = solo / flows > kLongTransfer;
  burst_.is_short |= solo / flows < kShortTransfer;
  if (flow_.settings.policy != Policy::taketurns || burst->overlapped) return;
  burst_.is_watched = true;

  const double share = (trust_.is_wary() ? kWaryStarvedShare : kStarvedShare) / flows;
  // Good spells cancel bad ones, so that a swinging queue alone never adds up to starvation.
  const double lost = (queue < kEmptyQueue ? 0 : elapsed) - served / share;
  const double weight = lost > 0 && burst_.is_short && !trust_.is_wary() ? kShortWaitWeight : 1;
  burst_.starved = std::max(0.0, burst_.starved + weight * lost / (solo + kCoarseness));
  if (is_silent()) return;

  if (handover_.on_queue(queue, elapsed, solo)) {
    trust_.on_handover(solo);
    burst_.starved = 0;
  } else if (burst_.starved > trust_.patience(flow_.trunks()) && (trust_.is_wary() || !handover_.is_near(queue))) {
    lose_patience(queue);
  }
}

void StarvationGuard::lose_patience(double queue) {
  burst_.has_claimed = true;
  if (trust_.is_wary()) {
    claim_.take_share(kNearFullQueue - queue);
  } else {
    claim_.ask(marks().near_full - queue);
  }
}

// Overflow can cut a stranger down to nothing for a moment, so a wary flow believes only one answer in a burst.
void StarvationGuard::on_own_kind() {
  if (!trust_.is_wary() || !std::exchange(burst_.has_wary_answer, true)) trust_.on_own_kind(burst_.has_lost);
  handover_ = {};
  if (trust_.is_wary()) {
    burst_.is_settled = claim_.kind() == Claim::Kind::share;
  } else {
    claim_.withdraw();
    burst_.has_asked_again = false;
    burst_.starved = 0;
  }
}

void StarvationGuard::on_stranger(double queue) {
  const bool is_faint = queue <= kHeldQueue;
  const bool doubts = claim_.kind() == Claim::Kind::question && burst_.is_long && is_faint;
  if (doubts && !std::exchange(burst_.has_asked_again, true)) return;
  if (claim_.kind() != Claim::Kind::none) {
    trust_.on_stranger();
    claim_.take_share(0);
    burst_.is_settled = true;
  } else if (!is_faint) {
    trust_.on_queue_held();
    burst_.is_held = true;
  }
}

void StarvationGuard::on_lost() {
  burst_.has_lost = true;
  claim_.on_lost(flow_.packet / (flow_.full_rate() * flow_.settings.queue_budget) * flow_.bursts.busy_flows());
}

double StarvationGuard::claim(double round_trip) const {
  return std::min(claim_.window() * to_seconds(flow_.settings.queue_budget) / round_trip, kLargestShare);
}

}  // namespace taketurns
