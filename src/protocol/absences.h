#pragma once

#include <cmath>
#include <utility>

#include "protocol/recent_peak.h"

namespace taketurns {

/// How long and how much a thread has lately been off the processor when it had work to do.
class Absences {
 public:
  void add(Duration overdue, Time now) {
    longest_.add(overdue, now);
    if (now - faded_at_ >= kFadeStep) {
      part_ *= std::exp(-to_seconds(now - std::exchange(faded_at_, now)) / kMemorySeconds);
    }
    if (overdue > kWakeUp) part_ += to_seconds(overdue - kWakeUp) / kMemorySeconds;
  }

  Duration longest() const { return longest_.get(); }
  /// Of all time, idle time included. So it is about the most that absences can slow a job down by.
  double part() const { return part_; }

 private:
  static constexpr Duration kWakeUp = std::chrono::microseconds(500);  // Even a quiet host may take this long.
  static constexpr Duration kFadeStep = std::chrono::milliseconds(100);
  static constexpr double kMemorySeconds = 2;

  RecentPeak longest_;
  double part_ = 0;
  Time faded_at_;
};

}  // namespace taketurns
