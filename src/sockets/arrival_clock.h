#pragma once

#include <algorithm>

#include "taketurns/units.h"

namespace taketurns {

/// Converts the kernel's receive timestamps from the wall clock to the monotonic clock. An arrival that seems too early
/// would lower a path's minimum delay for a long time, so a doubtful timestamp is replaced by the time of reading.
class ArrivalClock {
 public:
  /// `wall` was read between `before` and `after`. The offset between the two clocks changes only when the wall clock
  /// is set, so it is kept for as long as it agrees with fresh readings.
  void compare_clocks(Time before, Duration wall, Time after) {
    const Duration least_lead = wall - after.time_since_epoch();
    const Duration most_lead = wall - before.time_since_epoch();
    if (lead_ < least_lead || lead_ > most_lead) {
      if (std::max(least_lead - most_lead_, lead_ - most_lead) > kReadingError) stepped_by_ = after;
      lead_ = least_lead;
      most_lead_ = most_lead;
    }
    now_ = after;
  }

  /// The time of the last comparison.
  Time now() const { return now_; }
  /// A timestamp from before the wall clock was stepped forward converts to a time before `stepped_by_`, and is
  /// rejected.
  Time arrival_of(Duration stamp) const {
    const Time arrived(stamp - lead_);
    return arrived <= now_ && arrived >= stepped_by_ ? arrived : now_;
  }

 private:
  static constexpr Duration kReadingError = std::chrono::microseconds(2);

  Duration lead_{};
  Duration most_lead_{};  // The reading that gave `lead_` allows up to this.
  Time now_{};
  Time stepped_by_{};
};

}  // namespace taketurns
