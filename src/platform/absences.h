#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/recent_peak.h"

namespace taketurns {

/// Measures a thread's recent absences: the times when it had work to do but was not running on any processor.
class Absences {
 public:
  void add(Duration overdue, Time now) {
    longest_.add(overdue, now);
    if (now - faded_at_ >= kFadeStep) {
      part_ *= std::exp(-to_seconds(now - std::exchange(faded_at_, now)) / kMemorySeconds);
    }
    if (overdue > kWakeUp) part_ += to_seconds(std::min(overdue - kWakeUp, kLongestCounted)) / kMemorySeconds;
  }

  Duration longest() const { return longest_.get(); }
  /// The fraction of recent time, idle time included, that was spent in the beginnings of absences.
  double part() const { return part_; }

 private:
  // Shorter delays are ignored, since even a quiet host has them.
  static constexpr Duration kWakeUp = std::chrono::microseconds(500);
  // Sending ahead bridges no more of one absence, so a single pause must not make a host seem busy for seconds.
  static constexpr Duration kLongestCounted = std::chrono::milliseconds(8);
  static constexpr Duration kFadeStep = std::chrono::milliseconds(100);
  static constexpr double kMemorySeconds = 2;

  RecentPeak longest_;
  double part_ = 0;
  Time faded_at_;
};

}  // namespace taketurns
