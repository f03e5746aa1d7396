#pragma once

#include "taketurns/units.h"

namespace taketurns {

/// Turns the kernel's stamps on datagrams, which are by the wall clock, into monotonic times. An arrival that seems too
/// early would lower a path's least delay for a long time, so where it is in doubt it gives the time of reading.
class ArrivalClock {
 public:
  /// `wall` was read between `before` and `after`. The wall clock's lead changes only when it is set, so the lead is
  /// kept for as long as it fits fresh readings.
  void compare_clocks(Time before, Duration wall, Time after) {
    const Duration least_lead = wall - after.time_since_epoch();
    const Duration most_lead = wall - before.time_since_epoch();
    if (lead_ < least_lead || lead_ > most_lead) {
      if (abs(least_lead - lead_) > kReadingError) stepped_by_ = after;
      lead_ = least_lead;
    }
    now_ = after;
  }

  /// The time of the last comparison.
  Time now() const { return now_; }
  /// A stamp from before a forward step converts to a time before that step was noticed, however small the step.
  Time arrival_of(Duration stamp) const {
    const Time arrived(stamp - lead_);
    return arrived <= now_ && arrived >= stepped_by_ ? arrived : now_;
  }

 private:
  static constexpr Duration kReadingError = std::chrono::microseconds(2);

  Duration lead_{};
  Time now_{};
  Time stepped_by_{};
};

}  // namespace taketurns
