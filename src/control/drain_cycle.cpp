#include "control/drain_cycle.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace taketurns {
namespace {

// One sample that was delayed by an outage must not hold a flow back for as long again.
constexpr Duration kMaxDrain = std::chrono::milliseconds(200);
// The other times are in round trips. The flow's own packets leave in one, and the others begin a little later.
constexpr double kTripsToLeave = 1.3;
// Flows that join in at a fall need a round trip to see it, and up to one more to leave.
constexpr double kTripsToFollow = 2;
constexpr double kTripsToFollowAClaim = 1.2;  // That wait costs a flow beside TCP its share.
constexpr double kTripsToEmptyLate = 3;
constexpr double kTripsToRefill = 0.4;
// Params::empty_time for fast flows. Jitter is much of their queue, so they see it empty at different times. If the
// first to see it refilled it soon, the others' drains would fail, and a crowd would take itself for TCP.
constexpr double kFastEmptyTime = 3;
// A queue that falls to this part in a drain was not one other sender's alone.
constexpr double kThinnedPart = 0.6;
// TCP never backs off to this part of its queue, unless its buffer is so small that it keeps overflowing.
constexpr double kProvenPart = 0.15;
// A queue swings as it refills. A flow that has just seen it empty ignores falls for this part of a period.
constexpr double kSettlingPart = 0.75;
// Successive packets on one path differ in delay by less than the noise and this part of their queues, on average over
// many.
constexpr double kOnePathsScatter = 0.015;
constexpr double kScatterGain = 0.01;
constexpr double kUsualLevelsPerTrunk = 13;
constexpr Duration kOverflowMemory = std::chrono::seconds(1);
constexpr double kUsualOverflows = 3;  // Bursts that open together cause one now and then.

}  // namespace

int DrainCycle::queues(Time now) const { return keeps_overflowing(now) ? 1 : trunks_; }

bool DrainCycle::keeps_overflowing(Time now) const { return overflowed_ >= now - kOverflowMemory; }

void DrainCycle::on_resume() {
  stage_ = Stage::standing;
  phase_ = 0;
  is_in_rhythm_ = has_failed_ = false;
  mean_queue_ = peak_ = {};
}

DrainCycle::Outcome DrainCycle::on_sample(const GuardSample& sample, bool is_claiming) {
  const Params& p = params_;
  mean_queue_ += std::min(1.0, 2 * sample.trips()) * (sample.queue - mean_queue_);
  peak_ = std::max(peak_, mean_queue_);
  if (stage_ == Stage::standing)
    scatter_ += kScatterGain * (std::max(abs(sample.queue - last_queue_), Seconds(1e-9)) - scatter_);
  last_queue_ = sample.queue;
  // Flows on a link agree on its queue, but not on the rest of their round trips. So the rest counts only if it is
  // long.
  period_ = p.drain_time + std::max(p.drain_queues * sample.queue, p.drain_trips * sample.rest);
  if (is_claiming) {
    claim_phase_ += sample.elapsed / (p.claim_time + p.claim_trips * sample.round_trip());
  } else {
    phase_ = counts_as_empty(sample, false) ? 0 : phase_ + sample.elapsed / period_;
  }

  if (!is_claiming && has_emptied_late(sample)) {
    has_failed_ = false;
    least_queue_ = sample.queue;
    return Outcome::emptied;
  }
  switch (stage_) {
    case Stage::standing:
      if (is_enabled_) stand(sample, is_claiming);
      break;
    case Stage::falling:
      return fall(sample, is_claiming);
    case Stage::empty:
      if (sample.now - entered_ >= (sample.is_fast ? kFastEmptyTime : p.empty_time) * entry_queue_) refill(sample);
      break;
    case Stage::refilling:
      peak_ = {};
      if (sample.sent - entered_ > kTripsToRefill * sample.round_trip()) stage_ = Stage::standing;
      break;
  }
  return Outcome::none;
}

void DrainCycle::on_overflow(Time now) {
  const Seconds passed = abs(now - std::exchange(last_overflow_, now));
  overflows_ = overflows_ * std::exp(-passed / kOverflowMemory) + 1;
  if (overflows_ > kUsualOverflows) overflowed_ = now;
}

void DrainCycle::on_flood(const GuardSample& sample) {
  begin(sample);
  follows_flood_ = true;
}

void DrainCycle::refill(const GuardSample& sample) {
  enter(Stage::refilling, sample);
  peak_ = {};
}

void DrainCycle::enter(Stage stage, const GuardSample& sample) {
  stage_ = stage;
  entered_ = sample.now;
}

void DrainCycle::begin(const GuardSample& sample) {
  enter(Stage::falling, sample);
  entry_queue_ = std::max(mean_queue_, sample.queue);
  least_queue_ = fallen_to_ = sample.queue;
  fell_ = Time::min();
  is_due_ = has_failed_ = follows_flood_ = was_interrupted_ = false;
}

// A deep fall is enough, since TCP backs off by at most a half. It must be deeper after a claim, which was most of
// the queue itself. The links of a long path may drain one at a time.
bool DrainCycle::counts_as_empty(const GuardSample& sample, bool is_claiming) const {
  const double fall = (1 - params_.drained_part) / (stage_ == Stage::falling ? queues(sample.now) : 1);
  const double part = is_claiming ? params_.drained_after_claim : 1 - fall;
  const Seconds empty = sample.noise + params_.empty_queue * sample.level + (is_claiming ? sample.slack : Seconds{});
  return sample.queue < empty || sample.queue < part * peak_;
}

// Flows that also cross other queues have a longer period, so they can begin each drain just as this flow gives it up.
bool DrainCycle::has_emptied_late(const GuardSample& sample) const {
  return has_failed_ && !keeps_overflowing(sample.now) &&
         sample.sent - entered_ < kTripsToEmptyLate * (entry_queue_ + sample.rest) && is_proof(sample.queue, sample);
}

// A drain also ends at a deep fall, which clears nobody. TCP's queue falls as far when it comes in bunches.
bool DrainCycle::is_proof(Seconds queue, const GuardSample& sample) const {
  const Seconds empty = queues(sample.now) * (sample.noise + params_.high_queue * sample.level) / 2 + sample.slack;
  return queue < empty || (!keeps_overflowing(sample.now) && queue < kProvenPart * entry_queue_);
}

// A flow that is spread over many paths meets many queues, which never empty together. Its drains would only cost it
// share, so it saves them for a queue that Taketurns flows seldom hold.
bool DrainCycle::is_futile(const GuardSample& sample) const {
  return queues(sample.now) > 1 && scatter_ > sample.noise + kOnePathsScatter * mean_queue_ &&
         mean_queue_ < sample.noise + kUsualLevelsPerTrunk * (trunks_ - 1) * sample.level;
}

bool DrainCycle::has_fallen(const GuardSample& sample, bool is_claiming) const {
  return mean_queue_ < (is_claiming ? params_.claim_fall : params_.drain_fall) * peak_ - sample.noise;
}

void DrainCycle::stand(const GuardSample& sample, bool is_claiming) {
  if (!is_claiming && counts_as_empty(sample, false)) {
    peak_ = mean_queue_ = std::min(mean_queue_, sample.queue);
    is_in_rhythm_ = true;
  } else if (!is_claiming && is_futile(sample)) {
    phase_ -= std::floor(phase_);
  } else if (!is_claiming && is_in_rhythm_ && phase_ < kSettlingPart) {
    peak_ = mean_queue_;
  } else if ((is_claiming ? claim_phase_ : phase_) >= 1 || has_fallen(sample, is_claiming)) {
    begin(sample);
  }
}

// A drain that fails leaves the rhythm as it is, so that flows which have begun since then can fall in with it.
DrainCycle::Outcome DrainCycle::fall(const GuardSample& sample, bool is_claiming) {
  if (was_interrupted_) begin(sample);
  least_queue_ = std::min(least_queue_, sample.queue);
  is_in_rhythm_ = counts_as_empty(sample, is_claiming);
  if (is_in_rhythm_) {
    phase_ = claim_phase_ = 0;
    enter(Stage::empty, sample);
    return Outcome::emptied;
  }
  is_due_ |= phase_ >= 1;
  phase_ -= std::floor(phase_);
  if (sample.queue < params_.drain_fall * fallen_to_) {
    fallen_to_ = sample.queue;
    fell_ = sample.sent;
  }
  if (!has_waited(sample, is_claiming) && sample.now - entered_ < kMaxDrain) return Outcome::none;
  refill(sample);
  if (is_claiming) {
    phase_ = claim_phase_ = 0;
    return Outcome::held;
  }
  if (!is_due_) return Outcome::none;
  has_failed_ = true;
  return least_queue_ < kThinnedPart * entry_queue_ ? Outcome::thinned : Outcome::held;
}

bool DrainCycle::has_waited(const GuardSample& sample, bool is_claiming) const {
  const Seconds waited = sample.sent - entered_;
  if (sample.is_patient && !is_claiming && is_due_ && waited <= period_) return false;
  const Seconds trip = sample.round_trip();
  const bool is_full = follows_flood_ && fell_ == Time::min() && waited < params_.flood_trips * trip;
  const bool is_falling =
      sample.sent - to_duration((is_claiming ? kTripsToFollowAClaim : kTripsToFollow) * trip) <= fell_;
  return waited > kTripsToLeave * (entry_queue_ + sample.rest) && !is_full && !is_falling;
}

}  // namespace taketurns
