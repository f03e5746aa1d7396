#pragma once

#include <algorithm>

#include "taketurns/units.h"

namespace taketurns {

/// The maximum of recent durations. It decays by an eighth each second, so it is remembered for many bursts.
class RecentPeak {
 public:
  void add(Duration value, Time now) {
    if (now >= fades_at_) {
      fades_at_ = now + std::chrono::seconds(1);
      peak_ -= peak_ / 8;
    }
    peak_ = std::max(peak_, value);
  }

  Duration get() const { return peak_; }

 private:
  Duration peak_{};
  Time fades_at_;
};

}  // namespace taketurns
