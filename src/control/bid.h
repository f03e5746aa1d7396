#pragma once

#include "control/burst_weight.h"
#include "control/flow_gauge.h"
#include "control/opening.h"

namespace taketurns {

/// Turns a flow's place in its burst into its weight.
class Bid {
 public:
  explicit Bid(const FlowSetup& setup);

  void on_resume(bool has_computed) { opening_.on_resume(has_computed); }
  void on_burst(Time now, const FlowGauge& gauge) {
    burst_weight_.on_burst(now, gauge.is_fast() ? params_.pause_bonus : 0);
    excused_ = {};
  }
  /// `unit` is the rate that a weight of 1 buys at present. `loss` is the part that overflows have lately taken.
  void on_sample(const FlowSample& flow, const FlowGauge& gauge, Rate unit, double loss);

  /// Whether the weight changes along a burst.
  bool moves(const FlowSample& flow) const { return !is_flat_ && flow.burst; }
  double weight() const { return weight_; }
  /// The part of the weight on which the bound rests.
  double floor() const { return floor_; }

 private:
  void follow_burst(const FlowSample& flow, const FlowGauge& gauge, Rate unit, double loss);

  const Params& params_;
  const bool is_flat_;
  BurstWeight burst_weight_;
  Opening opening_;
  Seconds excused_{};  // The part of the burst's age that does not raise its floor.
  // The part of its burst that it had done when it last had no lead. It never exceeds the laggard's part, so each
  // burst's first sample resets it.
  double last_even_ = 0;
  double weight_ = 1;
  double floor_ = 0;
};

}  // namespace taketurns
