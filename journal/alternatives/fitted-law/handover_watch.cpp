#include "control/handover_watch.h"

#include <algorithm>

#include "control/queue_levels.h"

namespace taketurns {
namespace {

// Parts of the peak.
constexpr double kHandover = 0.53;
constexpr double kNear = 0.63;
constexpr double kLeastPeak = 0.064;
// A neighbour's late timers leave dips in a queue that is short against the burst, so there it is smoothed.
constexpr double kSmoothedFrom = 20;
constexpr double kSmoothing = 0.11;  // Of the length beyond that.

}  // namespace

bool HandoverWatch::on_queue(double queue, double elapsed, double length) {
  const double lag = kSmoothing * (length - kSmoothedFrom);
  smoothed_ += (queue - smoothed_) * (lag > 0 ? elapsed / (elapsed + lag) : 1);
  peak_ = std::max(peak_, smoothed_);
  // Overflow halves a full queue too.
  if (peak_ <= kLeastPeak || smoothed_ >= (peak_ > kNearFullQueue ? kLowQueue : kHandover * peak_)) return false;
  peak_ = smoothed_;
  return true;
}

bool HandoverWatch::is_near(double queue) const { return queue < kNear * peak_; }

}  // namespace taketurns
