#pragma once

#include <optional>

#include "control/burst_tracker.h"

namespace taketurns {

/// Follows the bytes that a job queues when it has computed, for as long as it queues no more.
///
/// A burst may be far smaller than was expected. Its lateness would then be counted in solo times of the expected size,
/// and its floor would come far too late. So these bytes count as a burst of their own.
class Opening {
 public:
  /// `backlog` is what the flow has to deliver.
  void begin(const BurstProgress& burst, Bytes backlog) {
    start_ = {.size = backlog, .delivered = burst.delivered, .age = burst.age};
  }
  void end() { start_ = {}; }

  /// Returns how far those bytes have come, or nothing if they are not followed or are most of the burst.
  std::optional<BurstProgress> follow(const BurstProgress& burst, Bytes backlog) {
    const Bytes delivered = burst.delivered - start_.delivered;
    const bool has_grown = delivered < Bytes() || delivered + backlog > start_.size * kMaxGrowth;
    if (has_grown || burst.overlapped || start_.size * 2 > burst.size) end();
    if (start_.size == Bytes()) return std::nullopt;
    return BurstProgress{.size = start_.size, .delivered = delivered, .age = burst.age - start_.age};
  }

 private:
  static constexpr double kMaxGrowth = 1.1;  // Small messages come and go.

  BurstProgress start_;
};

}  // namespace taketurns
