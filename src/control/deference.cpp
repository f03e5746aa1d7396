#include "control/deference.h"

#include <algorithm>
#include <utility>

#include "base/random.h"

namespace taketurns {
namespace {

// A flow speeds up for this many round trips. It then measures for this part of a solo time, or a few round trips.
constexpr int kOpeningTrips = 3;
constexpr double kMeasuredPart = 0.06;
// Among speeds and among queues, less than this part of another is no chance.
constexpr double kMuchLess = 0.7;
// A longer burst would be silent for a second in the one test of its rate, which a receiver could take for a stall.
constexpr Duration kLongestTested = std::chrono::seconds(3);
// No stall or chance makes a long burst slow throughout. So it counts as a proof for each such time, up to so many.
constexpr Seconds kProvingSolo{0.15};
constexpr double kMostProofs = 3;
// A burst that has waited must send this many times as fast as those that shared the link.
constexpr double kLeastGain = 1.25;

}  // namespace

void Deference::enter(State state, const FlowSample& flow, Seconds length) {
  state_ = state;
  entered_ = flow.now;
  leaves_ = flow.now + to_duration(length);
  done_at_entry_ = burst_.progress.fraction();
}

void Deference::open(const FlowSample& flow) {
  first_queue_.reset();
  enter(State::opening, flow, kOpeningTrips * flow.path.min_round_trip);
}

void Deference::on_resume(const FlowSample& flow, Duration pause) {
  law_->on_resume(flow, pause);
  if (std::exchange(burst_number_, flow.share.burst_number) == flow.share.burst_number) return;
  review(std::exchange(burst_, {}));
  open(flow);
}

// In a shared queue, a young burst that collides meets the others' queue, starves by its weight, and catches up later.
void Deference::review(const Record& burst) {
  const BurstProgress& progress = burst.progress;
  if (!burst.early_speed || progress.age == Duration{} || progress.solo_time == Duration{}) return;
  const double speed = progress.fraction() * (progress.solo_time / Seconds(progress.age));
  const double most = 2 * params_.proofs_to_wait;
  const Duration last_solo = std::exchange(last_solo_, progress.solo_time);
  const Rate alone = progress.size / progress.solo_time;
  const Rate last_alone = std::exchange(last_alone_, alone);
  if ((burst.waited > 0 || burst.has_given_up) && evidence_ >= params_.proofs_to_wait) review_wait(burst);
  if (alike_ >= 0 && last_alone > Rate() && last_alone < alone * kMuchLess) {
    // Weights would have shown this higher rate at once.
    if (std::exchange(alike_, -1) >= params_.bursts_before_test) evidence_ = most;
    shared_rate_ = last_alone;
  } else if (alike_ >= 0 && burst.waited == 0) {
    alike_ = speed > params_.lone_speed && (alike_ == 0 || burst.made_its_own_queue) &&
                     alike_ < 4 * params_.bursts_before_test
                 ? alike_ + 1
                 : -1;
  }
  if (speed > params_.lone_speed || burst.waited > 0) {
    // It fades while bursts run as if alone, and while they wait, since a wait makes any burst seem slow.
    evidence_ -= std::clamp(evidence_, 0.0, 0.5);
  } else if (speed < kMuchLess) {
    // TCP at its NIC's rate also leaves the queue empty until a burst opens, but it then overflows it.
    const bool is_apart = burst.made_its_own_queue && !burst.has_lost && *burst.early_speed > kMuchLess * speed;
    // A checkpoint, or a short burst that was taken for one, is no such burst.
    const Seconds length = progress.fraction() * std::min(progress.solo_time, last_solo);
    const double proofs = std::clamp(length / kProvingSolo, 1.0, kMostProofs);
    evidence_ = std::clamp(evidence_ + (is_apart ? proofs : -params_.proofs_to_wait), std::min(evidence_, -most), most);
    shared_rate_ = shared_rate_ > Rate() ? (shared_rate_ * 3 + alone * speed) / 4 : alone * speed;
  }
}

// Every wait is vain beside traffic that never pauses, and for a job that is slow only by a best rate that is too high.
// Each further failure doubles the time until the next attempt.
void Deference::review_wait(const Record& burst) {
  const BurstProgress& progress = burst.progress;
  const Seconds sending = progress.age - burst.waited * Seconds(progress.solo_time);
  const bool has_gained = progress.delivered > shared_rate_ * (kLeastGain * sending);
  if (has_gained && !burst.has_given_up) {
    failures_ = 0;
  } else if (++failures_ > params_.proofs_to_wait) {
    evidence_ = -std::exp2(std::min(failures_ - params_.proofs_to_wait, 10.0));
  }
}

void Deference::on_ack(const AckEvent& ack) {
  const FlowSample& flow = ack.flow;
  law_->on_ack(state_ == State::waiting ? AckEvent{flow, {}, ack.packets} : ack);
  const std::optional<BurstProgress>& burst = flow.share.burst;
  const bool is_same_burst = burst && flow.share.burst_number == burst_number_ && burst->fraction() < 1;
  if (is_same_burst) burst_.progress = *burst;
  for (const Outcome& each : ack.packets) burst_.has_lost |= each.fate == Fate::lost;
  // A ring's flow that runs out of data is slow because another rank is, which may be waiting itself.
  if (state_ == State::measuring && flow.backlog < law_->allowance(flow.now).rate * flow.path.min_round_trip)
    state_ = State::sending;
  if (state_ == State::sending) return;
  for (const PathEstimate& path : ack.timings) {
    if (!first_queue_) first_queue_ = queue_ = path.queueing;
    queue_ += (path.queueing - queue_) / 8;
  }
  if (flow.now < leaves_) return;

  const Duration trip = flow.path.smoothed_round_trip;
  if (state_ == State::waiting) {
    law_->on_resume(flow, 16 * trip);  // The law opens as after a pause in which the job has not computed.
    open(flow);
  } else if (!is_same_burst || burst->solo_time == Duration{} || burst->overlapped) {
    state_ = State::sending;
  } else if (state_ == State::opening) {
    enter(State::measuring, flow, std::max<Seconds>(kMeasuredPart * burst->solo_time, (kOpeningTrips - 1) * trip));
  } else {
    const double speed = (burst->fraction() - done_at_entry_) * (burst->solo_time / Seconds(flow.now - entered_));
    const double wait = decide(flow, speed);
    burst_.waited += wait;
    enter(wait > 0 ? State::waiting : State::sending, flow, wait * burst->solo_time);
  }
}

double Deference::decide(const FlowSample& flow, double speed) {
  if (!burst_.early_speed) {
    burst_.early_speed = speed;
    burst_.made_its_own_queue = first_queue_ && *first_queue_ < kMuchLess * queue_;
  }
  // Jobs that began together must not keep trying at the same moments.
  const double luck = Random(flow.now.time_since_epoch().count()).uniform();
  const double shortest = (kOpeningTrips + 1) * flow.path.smoothed_round_trip / Seconds(burst_.progress.solo_time);
  const bool is_usual = burst_.progress.solo_time < std::min(2 * last_solo_, kLongestTested);
  // All ranks of a job test in the same burst, so that it pays only once.
  if (alike_ >= params_.bursts_before_test && burst_.made_its_own_queue && is_usual &&
      !std::exchange(has_tested_, true)) {
    return shortest < 2 * params_.mean_wait ? std::max(params_.mean_wait * (0.5 + luck), shortest) : 0;
  }
  if (speed > params_.lone_speed || evidence_ < params_.proofs_to_wait || burst_.progress.fraction() > 0.5) return 0;
  const double wait = std::max(params_.mean_wait * (0.5 + luck), shortest);
  burst_.has_given_up = burst_.waited + wait > params_.max_wait;
  return burst_.has_given_up ? 0 : wait;
}

Allowance Deference::allowance(Time now) const {
  Allowance allowance = law_->allowance(now);
  if (state_ != State::waiting) return allowance;
  allowance.window = {};
  allowance.bridge = {};
  allowance.is_uncontended = false;
  allowance.probe_interval = (leaves_ - entered_) / 8;  // The Ack of a probe ends the wait.
  return allowance;
}

}  // namespace taketurns
