#pragma once

#include "control/controller.h"

namespace taketurns {

/// Says how much one flow of a burst deserves, as its tolerance: the queueing delay that it bears before it gives way.
class Urgency {
 public:
  explicit Urgency(const FlowView& flow) : flow_(flow) { on_burst(); }

  /// A new burst begins.
  void on_burst();
  /// For each sample of the path's delay.
  void follow(const BurstProgress& burst);

  /// In queue budgets. `room` is below 1 where the buffer keeps overflowing.
  double tolerance(const BurstProgress& burst, double room) const;

 private:
  /// The burst's time at the flow's full rate.
  Duration solo_time(const BurstProgress& burst) const;
  double time_scale(const BurstProgress& burst) const;

  FlowView flow_;
  double pace_ = 0;  // Of the job's slowest flow lately, as a share of its full rate.
  Duration paced_age_{};
  double paced_fraction_ = 0;
  // Other flows' batches add jitter too, so the hosts' own is the least that a burst has seen.
  std::optional<Duration> least_jitter_;
  Duration noise_{};  // That of the last burst.
};

}  // namespace taketurns
