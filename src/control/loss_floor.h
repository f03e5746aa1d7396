#pragma once

#include "control/quantities.h"

namespace taketurns {

/// Keeps a flow moving if it loses heavily behind another's queue however slow it is. The LossGauge takes such loss for
/// overflows. The floor is granted for a while on that evidence, and is withdrawn if it adds to the loss. See
/// journal/independent-check-0.6.md.
class LossFloor {
 public:
  /// `pace` is the flow's own without the floor, and `part` its part of a bid. Returns the floor, or zero.
  Rate on_timing(Time now, Rate pace, Seconds trip, Seconds both_queues, double part);
  void on_outcome(double packets, bool is_lost, Time sent, Time now);

 private:
  struct Span {
    double packets = 0;
    double lost = 0;
    double slow = 0;
  };

  void set_grant(bool is_granted, Time now, Duration time);

  bool is_slow_in_a_queue_ = false;
  bool is_granted_ = false;
  Time until_ = Time::min();  // The end of a grant, or of the bar after one that was withdrawn.
  Time counts_from_ = Time::min();
  Span span_{};
  int evidence_ = 0;      // In spans.
  double slow_loss_ = 0;  // Of the span before the present grant.
};

}  // namespace taketurns
