#pragma once

#include <algorithm>
#include <optional>

#include "control/quantities.h"

namespace taketurns {

/// Estimates how fast the peer's clock gains on this one.
///
/// Between two samples, the one-way delay changes by the drift and by the queues that they met. Their round trips bound
/// those queues, and so the drift. The estimate is the smallest drift within all the bounds, so that a queue never
/// passes for drift.
class ClockDrift {
 public:
  struct Sample {
    Time sent;
    Duration one_way;  ///< It includes the clocks' offset, and must not wrap.
    Duration round_trip;
  };

  /// All the delays are for a packet of the smallest size.
  void add(const Sample& sample, Duration min_round_trip);
  /// Returns how much the peer's clock gains in that time.
  Seconds over(Duration time) const { return std::clamp(0.0, min_drift_, max_drift_) * Seconds(time); }

 private:
  // NTP slews a clock by at most 500 ppm, and two clocks may go opposite ways.
  static constexpr double kMaxDrift = 1e-3;

  void restart(const Sample& sample);

  std::optional<Sample> reference_;
  double min_drift_ = -kMaxDrift;
  double max_drift_ = kMaxDrift;
};

}  // namespace taketurns
