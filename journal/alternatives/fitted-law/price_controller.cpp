#include "control/price_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace taketurns {
namespace {

// Delays here are in queue budgets, and lags in round trips.

// Below this share a flow that takes turns gives way more steeply, so that a crowd's queue fits the buffer.
constexpr double kSmallShare = 0.48;
constexpr double kSteeper = 0.53;
// N flows that share fairly build N times this queue. It also holds its own among flows that take turns.
constexpr double kFairTolerance = 0.04;
// Data whose burst has no known size may be a message that is waited for, or a stream that needs a wide window.
constexpr double kUnsizedTolerance = 0.067;

constexpr double kGainUp = 0.3;
constexpr double kGainDown = 0.22;
constexpr double kCushion = 0.51;     // The part of the fixed delay that softens the gain at small queues.
constexpr double kLeastPrice = 0.21;  // Of the queue, which the price must not lag by more.
constexpr double kLag = 0.45;         // Over which the queue's slope is taken.
constexpr double kLeadUp = 4.09;      // How far a rising queue is extrapolated,
constexpr double kLeadDown = 0.72;    // and a falling one.
constexpr double kFixedGain = 0.81;

// A queue below this part of the price has drained. The longer it stays so, the faster the price falls.
constexpr double kDrained = 0.072;
constexpr double kDrainedGain = 0.66;
constexpr double kMostDrainedTrips = 3;

constexpr double kFirstQueue = 0.037;
constexpr double kWindowGrowth = 0.42;     // For each byte received.
constexpr int kMostFirstWindowParts = 32;  // Smaller parts would be too small to batch.

constexpr double kProbeGap = 0.05;
constexpr double kProbeShare = 0.005;
constexpr Bytes kProbeSize{64};

}  // namespace

PriceController::PriceController(const FlowView& flow)
    : flow_(flow), budget_(to_seconds(flow.settings.queue_budget)), urgency_(flow), losses_(flow), guard_(flow) {
  PriceController::on_resume({}, {});
}

void PriceController::update_tolerance() {
  if (std::exchange(burst_number_, flow_.bursts.begun()) != flow_.bursts.begun()) {
    urgency_.on_burst();
    losses_.on_burst(flow_.part.backlog);
    guard_.on_burst();
  }
  const auto burst = flow_.settings.policy == Policy::taketurns ? flow_.bursts.progress(flow_.part) : std::nullopt;
  takes_turns_ = burst.has_value();
  if (burst) urgency_.follow(*burst);
  const double room = losses_.room();
  const double flat = flow_.settings.policy == Policy::fair ? kFairTolerance : kUnsizedTolerance;
  tolerance_ = budget_ * room * (burst ? urgency_.tolerance(*burst, room) : flat);
}

void PriceController::on_resume(Time /*now*/, Duration /*pause*/) {
  update_tolerance();
  resuming_ = true;
  drained_trips_ = 0;
  losses_.on_pause();
  price_ = forecast_ = tolerance_;
  if (flow_.path.has_samples()) {
    fixed_delay_ = std::min(fixed_delay_, to_seconds(flow_.path.least_round_trip()) + budget_ * kFirstQueue / 2);
  }
  restart_window(0);
}

// Enough for the full rate on an empty path. A burst must earn more, or many that start together would overflow the
// buffer before any had heard of it.
void PriceController::restart_window(double queue) {
  const double delay = fixed_delay_ + queue + budget_ * (takes_turns_ ? kFirstQueue : kUnsizedTolerance);
  first_window_ = flow_.full_rate() * std::exp(-losses_.penalty()) * from_seconds(delay);
  earned_window_ = {};
}

// The flows of one endpoint share its NIC, and so its first window.
Bytes PriceController::window_limit() const {
  return first_window_ * (1.0 / std::min(flow_.bursts.busy_flows(), kMostFirstWindowParts)) + earned_window_;
}

void PriceController::on_received(Bytes size, Time /*sent*/) {
  losses_.on_received(lagging_ / budget_);
  earned_window_ += size * kWindowGrowth;
  guard_.on_received(size);
}

void PriceController::on_delay(Time sent, Time now) {
  const double queue = to_seconds(flow_.path.queueing());
  const Duration round_trip = std::max(flow_.path.round_trip(), Duration(1));
  const double rest = std::max(to_seconds(round_trip) - queue, 1e-9);
  const Duration elapsed = std::clamp(sent - std::exchange(last_sample_, sent), Duration{}, 4 * round_trip);
  update_tolerance();
  if (std::exchange(resuming_, false)) {
    fixed_delay_ = std::max(fixed_delay_, rest);
    price_ = lagging_ = forecast_ = queue;
    restart_window(queue);
  } else {
    // Weighing samples by time makes fast and slow flows filter alike, and discounts a stall.
    const double round_trips = std::min(to_seconds(elapsed) / to_seconds(round_trip), 1.0);
    losses_.on_round_trips(round_trips);
    fixed_delay_ +=
        round_trips * kFixedGain * (std::min(rest, 2 * fixed_delay_ + budget_ * kFirstQueue) - fixed_delay_);
    follow_queue(queue, round_trips);
    guard_.on_delay(sent, now, elapsed, round_trips);
  }
  // Below this the flow is at its full rate, and a lower price would only be slow to rise again.
  price_ = std::max(price_, tolerance_ * std::exp(-losses_.penalty()));
}

void PriceController::follow_queue(double queue, double round_trips) {
  lagging_ += std::min(1.0, round_trips / kLag) * (queue - lagging_);
  forecast_ = std::max(0.0, queue + (queue > lagging_ ? kLeadUp : kLeadDown) * (queue - lagging_));
  // The ratio of round trips is the factor by which all the windows together are too large.
  const double cushion = kCushion * fixed_delay_;
  const double gain = forecast_ > price_ ? kGainUp : kGainDown;
  price_ *= std::pow((forecast_ + cushion) / (price_ + cushion), gain * round_trips);
  // The cushion would leave a path idle for long where the acks are slow. The more urgent flows take it first.
  drained_trips_ = queue < kDrained * price_ ? std::min(drained_trips_ + round_trips, kMostDrainedTrips) : 0;
  if (drained_trips_ > 0) {
    price_ *= std::exp(-kDrainedGain * std::sqrt(tolerance_ / budget_) * drained_trips_ * round_trips);
  }
  price_ = std::max(price_, kLeastPrice * std::min(queue, lagging_));
}

void PriceController::on_lost(Time sent, Time now) {
  guard_.on_lost();
  losses_.on_lost(lagging_ / budget_, sent, now);
}

void PriceController::on_found(Time sent) { losses_.on_found(sent); }

double PriceController::share() const {
  const double share = tolerance_ / price_;
  const double steeper = takes_turns_ && share < kSmallShare ? std::pow(share / kSmallShare, kSteeper) : 1;
  return std::min(1.0, share * steeper * std::exp(-losses_.penalty()));
}

Allowance PriceController::allowance(Time /*now*/) {
  const double expected = price_ + fixed_delay_;
  const double coming = forecast_ + fixed_delay_;
  const Rate full = flow_.full_rate();
  const Rate granted = full * share();
  const Rate claimed = full * guard_.claim(coming) / flow_.bursts.busy_flows();
  const Bytes window =
      std::max(std::min(granted * from_seconds(expected), window_limit()), claimed * from_seconds(coming));
  return {.window = guard_.is_silent() ? Bytes() : window + Bytes(1),
          .rate = std::min(std::max(granted * (expected / coming), claimed), full),
          .probe_interval = std::max(from_seconds(budget_ * kProbeGap), kProbeSize / (full * kProbeShare))};
}

double PriceController::weight() const {
  return tolerance_ / (budget_ * kFairTolerance) * std::exp(-losses_.penalty());
}

}  // namespace taketurns
