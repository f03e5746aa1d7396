#include "control/loss_cause.h"

#include <algorithm>
#include <utility>

namespace taketurns {
namespace {

// A queue is short below this part of its mean over so many round trips.
constexpr double kShortPart = 0.8;
constexpr double kTripsOfMean = 64;
// The counts cover about this many losses, which tells a factor of two from chance.
constexpr double kLossesRemembered = 256;
// A loss is found a little later than the queue that caused it, so a few of an overflow's follow a short queue too.
constexpr double kMinLosses = 5;
// A cable loses at most this many times more behind long queues by chance. A buffer loses about 30 times more.
constexpr double kMaxCableRatio = 2;
// Heavier loss may come from a buffer that is never far from full.
constexpr double kMaxCableLoss = 0.04;

}  // namespace

void LossCause::on_queue(Seconds queue, double trips) {
  // The minimum keeps the mean from decaying into denormal numbers.
  mean_queue_ += trips / kTripsOfMean * (std::max(queue, Seconds(1e-9)) - mean_queue_);
  is_short_ = queue < kShortPart * mean_queue_;
  has_lost_ = false;
}

void LossCause::on_lost(Bytes size) {
  constexpr double kKept = 1 - 1 / kLossesRemembered;
  for (Count* count : {&short_, &long_}) *count = {count->received * kKept, count->lost * kKept};
  behind(is_short_).lost += size;
  short_losses_ = short_losses_ * kKept + (!std::exchange(has_lost_, true) && is_short_ ? 1 : 0);
  was_short_ = is_short_;
}

void LossCause::on_spurious_loss(Bytes size) {
  Bytes& lost = behind(was_short_).lost;
  lost -= std::min(lost, size);
  if (was_short_) short_losses_ = std::max(0.0, short_losses_ - 1);
}

bool LossCause::is_cable() const {
  if (short_losses_ < kMinLosses || short_.received == Bytes() || long_.received == Bytes()) return false;
  const bool is_light = short_.lost + long_.lost < (short_.received + long_.received) * kMaxCableLoss;
  return is_light && long_.lost / long_.received < kMaxCableRatio * (short_.lost / short_.received);
}

}  // namespace taketurns
