#pragma once

#include "taketurns/units.h"

namespace taketurns {

/// Turns the kernel's stamps on one socket's datagrams, which are by the wall clock, into monotonic times.
class ArrivalClock {
 public:
  /// `wall` was read between `before` and `after`. The wall clock's lead changes only when it is set, so the lead is
  /// kept for as long as it fits fresh readings.
  void compare_clocks(Time before, Duration wall, Time after) {
    const Duration least_lead = wall - after.time_since_epoch();
    const Duration most_lead = wall - before.time_since_epoch();
    if (lead_ < least_lead || lead_ > most_lead) lead_ = least_lead;
    now_ = after;
  }

  void on_socket_empty(Time time) { last_empty_ = time; }

  /// The time of the last comparison.
  Time now() const { return now_; }
  /// A stamp from before the wall clock was set is not believed.
  Time arrival_of(Duration stamp) const {
    const Time arrived(stamp - lead_);
    return arrived <= now_ && arrived >= last_empty_ - kLongestInStack ? arrived : now_;
  }

 private:
  static constexpr Duration kLongestInStack = std::chrono::milliseconds(100);  // From the stamp to the socket's queue.

  Duration lead_{};
  Time now_{};
  Time last_empty_{};
};

}  // namespace taketurns
