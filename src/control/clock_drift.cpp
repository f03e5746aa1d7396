#include "control/clock_drift.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimestampError = 5us;
// Over a shorter time, a small error in the least round trip would look like the largest drift.
constexpr Duration kMinDriftSpan = 100ms;

}  // namespace

void ClockDrift::add(const Sample& sample, Duration min_round_trip) {
  // A sample that was queued less makes a better reference, and may show that the bounds so far were wrong.
  if (!reference_ || sample.round_trip < reference_->round_trip - kTimestampError) return restart(sample);
  const Seconds span = sample.sent - reference_->sent;
  if (span < kMinDriftSpan) return;
  const auto max_queue = [&](const Sample& of) {
    return std::max(of.round_trip - min_round_trip, Duration{}) + kTimestampError;
  };
  const Duration change = sample.one_way - reference_->one_way;
  min_drift_ = std::max(min_drift_, (change - max_queue(sample)) / span);
  max_drift_ = std::min(max_drift_, (change + max_queue(*reference_)) / span);
  if (min_drift_ > max_drift_) restart(sample);  // A clock has been stepped, or has changed its rate.
}

void ClockDrift::restart(const Sample& sample) {
  *this = {};
  reference_ = sample;
}

}  // namespace taketurns
