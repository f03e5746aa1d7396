#pragma once

#include "control/quantities.h"

namespace taketurns {

/// Finds out whether an endpoint's best rate is its link's, or only its share of that. Nothing that a flow sees tells
/// the two apart unless it bids more. So a late burst does, for a few round trips. Sprints that find no higher rate
/// become ever rarer. See journal/the-rate-alone.md.
class Sprint {
 public:
  /// Call this while a burst may sprint. Returns whether it does.
  bool is_on(Rate best, Seconds round_trip, Time now);

 private:
  int vain_ = 0;  // Sprints since the best rate last rose.
  Rate best_;     // Before the latest one.
  Time ends_ = Time::min();
  Time next_ = Time::min();
};

}  // namespace taketurns
