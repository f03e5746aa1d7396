// The guard of beside-cubic.md, which trust.md replaced: a starved flow claimed at once, and the roll call then moved
// its patience. Header, then source. It is not built.
#pragma once

#include "control/controller.h"
#include "control/roll_call.h"

namespace taketurns {

/// Keeps a flow from starving beside a stranger that fills buffers, such as CUBIC.
///
/// A flow that has been starved for too long claims a part of the buffer, whatever the delay. It may only have been
/// waiting for its own kind, and there a claim does harm. But the claim fills the queue and so starts a roll call,
/// whose answer makes the flow more patient or less. The guard sees nothing of the urgency.
class StarvationGuard {
 public:
  explicit StarvationGuard(const FlowView& flow);

  /// A new burst begins.
  void on_burst();
  /// The path has a new sample, which stands for the time `elapsed`, or for `round_trips`.
  void on_delay(Time sent, Time now, Duration elapsed, double round_trips);
  void on_received(Bytes size) { received_ += size; }
  void on_lost();

  /// The flow must send nothing but probes.
  bool is_silent() const { return roll_call_.is_silent(); }
  /// The share of its full rate that the flow takes whatever the delay, at a round trip of so many seconds.
  double claim(double round_trip) const;

 private:
  RollCall::Role role() const;
  bool is_wary() const;
  void count_starvation(Duration elapsed);
  void learn(RollCall::Answer answer);

  struct Burst {
    double starved = 0;  // In units of the burst's time alone, as patience is.
    Duration longest_queue{};
    bool is_short = false;
    bool is_long = false;
    bool is_watched = false;  // It is taking turns, and its size is known.
    bool has_claimed = false;
    bool claiming = false;
    bool claimed_first = false;  // The queue had room, so no other claim was under way.
    bool asked = false;          // The claim has had its roll call.
    bool asked_again = false;
    bool learned = false;
  };

  FlowView flow_;
  RollCall roll_call_;
  Burst burst_;
  double patience_;
  double window_;   // Of a claim, in queue budgets.
  Bytes received_;  // Since the last sample.
};

}  // namespace taketurns
#include "control/starvation_guard.h"

#include <algorithm>
#include <utility>

namespace taketurns {
namespace {

// Time at less than this share of the path counts as starvation. Beside a known stranger, a third would be too little.
constexpr double kStarvedShare = 0.24;
constexpr double kWaryStarvedShare = 0.45;
// A queue that falls this far, and not from overflow, shows that a burst has ended. So turns are passing.
constexpr double kHandover = 0.55;
// A burst cannot be timed more finely than the queues that it meets.
constexpr double kBudgetsAllowed = 1.5;
// Transfers of fewer budgets than this fill the queue in crowds, and silence costs them most. They seldom answer
// a call, and their waits count for little.
constexpr double kShortTransfer = 3;
constexpr double kShortWaitWeight = 0.1;
// A stranger that stalls also lets the queue empty. A transfer of more budgets than this can afford to ask again.
constexpr double kLongTransfer = 12;

// Beside one stranger, a burst that waits this long and then claims ends within 1.5x its equal share.
constexpr double kFirstPatience = 0.34;
constexpr double kLeastPatience = 0.03;
constexpr double kGainPerAnswer = 2.5;
constexpr double kKeptPerAnswer = 0.4;
constexpr double kMostPatienceAfterStranger = 0.5;
// A burst that got its turn with no claim also adds to it, up to a limit.
constexpr double kGainPerTurn = 4;
constexpr double kMostPatienceFromTurns = 5;
constexpr double kForgetting = 0.02;  // For each burst.

// A claim leaves a stranger the rest of the buffer. Windows are in budgets.
constexpr double kLargestWindow = 0.65;
constexpr double kCrowdedWindow = 0.33;  // It takes other claims to cut one below this.
constexpr double kLateWindow = 0.18;  // To begin with in a full queue, where claims would collide and crush a stranger.
constexpr double kLeastWindow = 0.03;
constexpr double kLargestShare = 0.8;
constexpr double kCutPerLoss = 0.37;  // In packets.
// It grows by a ratio each round trip, so that many claims grow no faster than one, and only while the buffer has room.
constexpr double kWindowGrowth = 0.012;
constexpr double kGrowthQueue = 0.88;
constexpr double kWindowRegained = 0.15;  // Of what it has lost, for each burst.

}  // namespace

StarvationGuard::StarvationGuard(const FlowView& flow)
    : flow_(flow), roll_call_(flow.settings.queue_budget), patience_(kFirstPatience), window_(kLargestWindow) {}

void StarvationGuard::on_burst() {
  patience_ += kForgetting * (kFirstPatience - patience_);
  if (burst_.is_watched && !burst_.has_claimed && burst_.starved < kLeastPatience) {
    patience_ = std::max(patience_, std::min(patience_ * kGainPerTurn, kMostPatienceFromTurns));
  }
  window_ += kWindowRegained * (kLargestWindow - window_);
  burst_ = {};
}

void StarvationGuard::on_delay(Time sent, Time now, Duration elapsed, double round_trips) {
  const Duration queueing = flow_.path.queueing();
  count_starvation(elapsed);
  if (burst_.claiming && queueing < flow_.settings.queue_budget * kGrowthQueue) {
    window_ = std::min(window_ * (1 + kWindowGrowth * round_trips), kLargestWindow);
  }
  if (!burst_.asked) learn(roll_call_.on_delay(queueing, sent, now, elapsed, role()));
}

RollCall::Role StarvationGuard::role() const {
  if (burst_.claiming) return RollCall::Role::asks;
  return burst_.is_short ? RollCall::Role::answers_seldom : RollCall::Role::answers;
}

bool StarvationGuard::is_wary() const { return patience_ < kFirstPatience; }

void StarvationGuard::count_starvation(Duration elapsed) {
  const Bytes received = std::exchange(received_, {});
  if (burst_.claiming) return;
  const std::optional<BurstProgress> burst = flow_.bursts.progress();
  if (!burst) return;
  const int flows = flow_.bursts.busy_flows();
  const double budget = to_seconds(flow_.settings.queue_budget);
  const double solo = to_seconds(burst->size / flow_.path_rate());
  burst_.is_short |= solo / flows < kShortTransfer * budget;
  burst_.is_long = solo / flows > kLongTransfer * budget;
  if (flow_.settings.policy != Policy::taketurns || burst->overlapped) return;
  burst_.is_watched = true;

  const Duration queueing = flow_.path.queueing();
  const double share = (is_wary() ? kWaryStarvedShare : kStarvedShare) / flows;
  const double waited = roll_call_.is_empty(queueing) ? 0 : to_seconds(elapsed);
  // Good spells cancel bad ones, so that a swinging queue alone never adds up to starvation.
  const double lost = waited - to_seconds(received / flow_.path_rate()) / share;
  const double weight = lost > 0 && burst_.is_short && !is_wary() ? kShortWaitWeight : 1;
  burst_.starved = std::max(0.0, burst_.starved + weight * lost / (solo + kBudgetsAllowed * budget));
  burst_.longest_queue = std::max(burst_.longest_queue, queueing);
  if (roll_call_.has_room(burst_.longest_queue) && queueing < burst_.longest_queue * kHandover) {
    burst_.starved = 0;
    burst_.longest_queue = queueing;
  }
  burst_.claiming = burst_.starved > patience_;
  burst_.has_claimed |= burst_.claiming;
  burst_.claimed_first = roll_call_.has_room(queueing);
  if (burst_.claiming && !burst_.claimed_first) window_ = std::min(window_, kLateWindow);
}

// Overflow can cut a stranger down to nothing for a moment, so only a burst's first answer adds to its patience. And
// claims that are out of step with the call pass for strangers, so only a claim that was alone learns of one.
void StarvationGuard::learn(RollCall::Answer answer) {
  if (answer == RollCall::Answer::none) return;
  const bool may_be_stall = answer == RollCall::Answer::own_kind && burst_.claiming && patience_ <= kFirstPatience;
  if (may_be_stall && burst_.is_long && !std::exchange(burst_.asked_again, true)) return;
  const bool claimed_alone = burst_.claiming && burst_.claimed_first && window_ > kCrowdedWindow;
  if (answer == RollCall::Answer::own_kind && !std::exchange(burst_.learned, true)) {
    patience_ = std::max(patience_, kGainPerAnswer * std::min(burst_.starved, patience_));
    burst_.claiming &= burst_.starved > patience_;
  } else if (answer == RollCall::Answer::stranger && claimed_alone) {
    patience_ = std::clamp(patience_ * kKeptPerAnswer, kLeastPatience, kMostPatienceAfterStranger);
    burst_.learned = true;
  }
  burst_.asked = burst_.claiming;
}

void StarvationGuard::on_lost() {
  if (!burst_.claiming) return;
  const double packet = flow_.packet / (flow_.full_rate() * flow_.settings.queue_budget);
  window_ = std::max(window_ - kCutPerLoss * packet * flow_.bursts.busy_flows(), kLeastWindow);
}

double StarvationGuard::claim(double round_trip) const {
  return burst_.claiming ? std::min(window_ * to_seconds(flow_.settings.queue_budget) / round_trip, kLargestShare) : 0;
}

}  // namespace taketurns
