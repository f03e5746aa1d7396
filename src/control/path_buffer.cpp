#include "control/path_buffer.h"

#include <algorithm>
#include <tuple>

namespace taketurns {
namespace {

constexpr int kTripsRemembered = 16;
constexpr int kFastTripsRemembered = 3;  // Over more, a fast path's longest delay is mostly its hosts' doing.
constexpr int kOverflowsRemembered = 32;
// An estimate is wrong if the queue has been above this part of it for so many round trips, with no loss.
constexpr double kNearlyFull = 0.75;
constexpr int kTripsToRefute = 128;
// It also keeps the queue from growing that far. So it is doubted once it has done so for this long, with no loss.
constexpr Seconds kTimeToDoubt{1};
// A packet that was only late has arrived within this many round trips.
constexpr int kTripsToConfirm = 8;
// A buffer is never taken for less than these, since a bad cable also loses packets behind a short queue.
constexpr Seconds kMinBuffer{2e-5};
constexpr Bytes kMinSize{100'000};

}  // namespace

// A stray loss looks like an overflow, and a shared buffer has more room when other ports are idle.
void PathBuffer::on_queue(Seconds queue, double trips, bool is_fast) {
  trips_since_loss_ += trips;
  peak_queue_ = std::max(queue, peak_queue_ * (1 - trips / (is_fast ? kFastTripsRemembered : kTripsRemembered)));
  if (queue > kNearlyFull * buffer_) trips_nearly_full_ += trips * (queue / buffer_);
  if (trips_nearly_full_ >= kTripsToRefute) grow_beyond(std::max(buffer_, queue));
}

void PathBuffer::on_held_back(Seconds elapsed) {
  held_back_for_ += elapsed;
  if (held_back_for_ >= kTimeToDoubt) grow_beyond(buffer_);
}

void PathBuffer::grow_beyond(Seconds length) {
  trips_nearly_full_ = 0;
  held_back_for_ = {};
  buffer_ = std::min(2 * length, budget_);
  overflows_ = 0;
}

void PathBuffer::on_lost() {
  if (std::exchange(trips_since_loss_, 0) > kTripsToConfirm || doubtful_losses_ <= 0) {
    doubtful_losses_ = 0;
    before_losses_ = {buffer_, overflows_};
  }
  ++doubtful_losses_;
}

// Packets on many paths overtake each other. A flow that took that for an overflow would ask for a shorter queue than
// the others, and starve at any weight.
void PathBuffer::on_spurious_loss() {
  if (doubtful_losses_ > 0 && --doubtful_losses_ == 0) std::tie(buffer_, overflows_) = before_losses_;
}

void PathBuffer::on_overflow(Rate rate) {
  trips_nearly_full_ = 0;
  held_back_for_ = {};
  overflows_ = std::min(overflows_ + 1, kOverflowsRemembered);
  const Seconds least = std::clamp<Seconds>(kMinSize / rate, kMinBuffer, 10 * kMinBuffer);
  buffer_ += (std::min(std::max(peak_queue_, least), budget_) - buffer_) / overflows_;
}

}  // namespace taketurns
