#pragma once

#include <cmath>

#include "taketurns/units.h"

namespace taketurns {

/// The system's monotonic clock divided by a factor, so that all the processes of one host share it.
class TransportClock {
 public:
  explicit TransportClock(double slow_motion) : slow_motion_(slow_motion) {}

  double slow_motion() const { return slow_motion_; }
  Time now() const { return from_real(std::chrono::steady_clock::now()); }

  Time from_real(Time real) const {
    if (slow_motion_ == 1) return real;
    return Time(Duration(static_cast<int64_t>(nanoseconds(real) / slow_motion_)));
  }

  Time to_real(Time time) const {
    if (slow_motion_ == 1) return time;
    const double real = std::ceil(nanoseconds(time) * slow_motion_);
    return time != kNever && real < nanoseconds(kNever) ? Time(Duration(static_cast<int64_t>(real))) : kNever;
  }

 private:
  static double nanoseconds(Time time) { return static_cast<double>(time.time_since_epoch().count()); }

  double slow_motion_;
};

}  // namespace taketurns
