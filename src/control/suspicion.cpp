#include "control/suspicion.h"

#include <algorithm>

namespace taketurns {
namespace {

// This bounds how many drains it takes to forget a competitor that has gone.
constexpr double kMaxEvidence = 3;
constexpr double kPeriodsToFade = 2;
// Flows that start together overflow any buffer, until they have drained it about this often.
constexpr int kDrainsOfStart = 3;
constexpr double kCrowdingGain = 0.22;  // The weight of each drain.

}  // namespace

void Suspicion::on_drain() { drains_ = std::min(drains_ + 1, kDrainsOfStart); }

// In a crowd, bursts that begin just then spoil a drain now and then, and seldom several in a row.
void Suspicion::on_held(double weight) {
  evidence_ =
      std::min(evidence_ + weight * params_.held_evidence / (1 + params_.crowd_trust * crowding_), kMaxEvidence);
  crowding_ *= 1 - kCrowdingGain;
}

void Suspicion::on_emptied(bool is_shared) {
  evidence_ *= params_.kept_evidence;
  if (is_shared) crowding_ += kCrowdingGain * (1 - crowding_);
}

void Suspicion::on_overflow(double levels, double weight) {
  if (is_strong()) return;
  const double times = drains_ < kDrainsOfStart ? 1 : std::max(1.0, levels / params_.crowd_queue);
  const double evidence = params_.overflow_evidence * times;
  evidence_ += weight * std::min(evidence, params_.held_evidence) / (1 + params_.overflow_trust * crowding_);
}

void Suspicion::on_short_queue(double periods) {
  evidence_ = evidence_ > 1e-3 ? evidence_ * std::max(0.0, 1 - periods / kPeriodsToFade) : 0;
}

}  // namespace taketurns
