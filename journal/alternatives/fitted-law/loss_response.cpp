#include "control/loss_response.h"

#include <algorithm>
#include <cmath>

namespace taketurns {
namespace {

// Queues are in budgets, and memories in packets.
constexpr double kFullQueue = 0.7;
constexpr double kEmptyQueue = 0.02;
constexpr double kEmptyPart = 0.1;  // Of the longest seen, since the whole buffer may be less than that.

constexpr double kLossPenalty = 0.12;
constexpr double kMostPenalty = 2;
constexpr double kPenaltyLife = 15;  // Round trips.
constexpr double kPenaltyKept = 0.4;

// Loss with no full queue behind it is a bad cable, which slowing down would not mend. But much more of it than an
// empty path has is a buffer smaller than the budget.
constexpr double kRandomLoss = 0.04;
constexpr double kFirstSpoiled = 0.03;
constexpr double kOverSpoiled = 2.5;
constexpr double kMostRandomLoss = 0.2;
constexpr double kLossMemory = 128;
constexpr double kSpoiledMemory = 512;

// A shorter memory would set the flows of one link apart by chance.
constexpr double kOverflowMemory = 3000;
constexpr double kOverflowBursts = 2;
constexpr double kLightOverflow = 0.002;
constexpr double kShrinking = 0.38;

// An average that faded for ever would end among the denormal numbers, which some processors are slow with.
void blend(double& average, double sample, double memory) {
  constexpr double kNegligible = 1e-30;
  average += (sample - average) / memory;
  if (average < kNegligible) average = 0;
}

}  // namespace

LossResponse::LossResponse(const FlowView& flow) : flow_(flow), spoiled_(kFirstSpoiled) {}

void LossResponse::count(double queue, bool lost) {
  const double sample = lost ? 1 : 0;
  blend(lost_, sample, kLossMemory);
  longest_queue_ = std::max(longest_queue_, queue);
  if (queue <= std::min(kEmptyQueue, kEmptyPart * longest_queue_)) blend(spoiled_, sample, kSpoiledMemory);
  blend(overflowed_, shows_overflow(queue) ? sample : 0, std::max(kOverflowMemory, kOverflowBursts * burst_packets_));
}

bool LossResponse::shows_overflow(double queue) const {
  return queue > kFullQueue || lost_ > std::min(kRandomLoss + kOverSpoiled * spoiled_, kMostRandomLoss);
}

void LossResponse::on_received(double queue) { count(queue, false); }

void LossResponse::on_lost(double queue, Time sent, Time now) {
  count(queue, true);
  if (!round_.on_lost(sent, now)) return;
  penalty_before_cut_ = penalty_;
  if (shows_overflow(queue)) penalty_ = std::min(penalty_ + kLossPenalty, kMostPenalty);
}

void LossResponse::on_found(Time sent) {
  if (round_.on_found(sent)) penalty_ = std::min(penalty_, penalty_before_cut_);
}

void LossResponse::on_round_trips(double count) {
  if (penalty_ > 0) penalty_ *= std::exp(-count / kPenaltyLife);
}

// Some is kept, since a short burst ends before it hears of its losses.
void LossResponse::on_pause() { penalty_ *= kPenaltyKept; }

void LossResponse::on_burst(Bytes size) { burst_packets_ = size / flow_.packet; }

double LossResponse::room() const {
  return overflowed_ > 0 ? std::pow(1 + overflowed_ / kLightOverflow, -kShrinking) : 1;
}

}  // namespace taketurns
