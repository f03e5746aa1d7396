#include "platform/stray_loss.h"

#include <utility>

namespace taketurns {
namespace {

constexpr int kAcksInASpan = 16;
constexpr double kSpansRemembered = 256;
constexpr double kMinSpans = 12;
constexpr double kMinLosses = 8;
// The variance of the spans' losses, over that of independent ones. Cables measure 0.8 to 1.3, and overflows 2.2 to 12.
constexpr double kMaxDispersion = 1.6;

}  // namespace

Bytes StrayLoss::update(bool is_ack, Bytes lost, bool queue_is_long) {
  has_lost_ |= lost > Bytes();
  if (!queue_is_long) doubtful_ += lost;
  if (!is_ack) return {};
  acks_with_loss_ += std::exchange(has_lost_, false) ? 1 : 0;
  if (++acks_ < kAcksInASpan) return {};
  constexpr double kKept = 1 - 1 / kSpansRemembered;
  const double losses = std::exchange(acks_with_loss_, acks_ = 0);
  spans_ = spans_ * kKept + 1;
  // A count that only decays would end among the denormal numbers, which are slow.
  sum_ = sum_ * kKept + losses + 1e-9;
  squares_ = squares_ * kKept + losses * losses + 1e-9;
  const Bytes doubtful = std::exchange(doubtful_, {});
  return is_scattered() ? doubtful : Bytes();
}

bool StrayLoss::is_scattered() const {
  const double mean = sum_ / spans_;
  const double variance = squares_ / spans_ - mean * mean;
  return spans_ >= kMinSpans && sum_ >= kMinLosses && variance <= kMaxDispersion * mean * (1 - mean / kAcksInASpan);
}

}  // namespace taketurns
