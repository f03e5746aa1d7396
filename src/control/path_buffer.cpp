#include "control/path_buffer.h"

#include <algorithm>

namespace taketurns {
namespace {

constexpr int kTripsRemembered = 16;
constexpr int kOverflowsRemembered = 32;
// An estimate is wrong if the queue has been above this part of it for so many round trips, with no loss.
constexpr double kNearlyFull = 0.75;
constexpr int kTripsToRefute = 128;
// A buffer is never taken for less than these, since a bad cable also loses packets behind a short queue.
constexpr Seconds kMinBuffer{2e-5};
constexpr Bytes kMinSize{100'000};

}  // namespace

// A stray loss looks like an overflow, and a shared buffer has more room when other ports are idle.
void PathBuffer::on_queue(Seconds queue, double trips) {
  peak_queue_ = std::max(queue, peak_queue_ * (1 - trips / kTripsRemembered));
  if (queue > kNearlyFull * buffer_) trips_nearly_full_ += trips * (queue / buffer_);
  if (trips_nearly_full_ < kTripsToRefute) return;
  trips_nearly_full_ = 0;
  buffer_ = std::min(2 * std::max(buffer_, queue), budget_);
  overflows_ = 0;
}

void PathBuffer::on_overflow(Rate rate) {
  trips_nearly_full_ = 0;
  overflows_ = std::min(overflows_ + 1, kOverflowsRemembered);
  const Seconds least = std::clamp<Seconds>(kMinSize / rate, kMinBuffer, 10 * kMinBuffer);
  buffer_ += (std::min(std::max(peak_queue_, least), budget_) - buffer_) / overflows_;
}

}  // namespace taketurns
