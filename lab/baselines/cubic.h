#pragma once

#include <optional>

#include "baselines/window_growth.h"

namespace taketurns::baselines {

/// RFC 9438, with Linux's constants and the delay test of its HyStart.
class Cubic final : public WindowGrowth {
 public:
  double grow(double window, double acked, Time now) override;
  double cut(double window) override;
  void skip(Duration idle) override;
  bool ends_slow_start(double window, Duration round_trip, Duration min_rtt) const override;

 private:
  /// A stretch of congestion avoidance without loss.
  struct Epoch {
    Time plateau_at;     // When the curve is flat (K in the RFC).
    double plateau = 0;  // The window at that time (W_max).
    double reno_window = 0;
  };

  double last_peak_ = 0;
  std::optional<Epoch> epoch_;
};

}  // namespace taketurns::baselines
