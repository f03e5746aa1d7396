// The part in which one loss-based TCP differs from another. Windows count packets.
#pragma once

#include "taketurns/units.h"

namespace taketurns::baselines {

class WindowGrowth {
 public:
  virtual ~WindowGrowth() = default;

  /// In congestion avoidance: the window after `acked` more packets.
  virtual double grow(double window, double acked, Time now) = 0;
  /// The window after a round trip with loss.
  virtual double cut(double window) = 0;
  /// For this long the window was not what limited the flow.
  virtual void skip(Duration /*idle*/) {}
  /// Whether slow start should end before a loss, now that the round trip has risen to `round_trip`.
  virtual bool ends_slow_start(double /*window*/, Duration /*round_trip*/, Duration /*min_rtt*/) const { return false; }
};

/// RFC 5681.
class Reno final : public WindowGrowth {
 public:
  double grow(double window, double acked, Time /*now*/) override { return window + acked / window; }
  double cut(double window) override { return window / 2; }
};

}  // namespace taketurns::baselines
