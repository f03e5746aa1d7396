#pragma once

#include <algorithm>

#include "control/quantities.h"

namespace taketurns {

/// Remembers a flow's mean rate in its last burst, from which the next one opens.
///
/// The peak rate is no guide to that. Each rank of a job reaches it once the others have finished, and they all begin
/// together.
class LastBurst {
 public:
  void begin_next(Time now) {
    if (received_ > Bytes()) {
      size_ = received_;
      rate_ = received_ / std::max<Seconds>(last_sent_ - began_, std::chrono::nanoseconds(100));
    }
    received_ = {};
    began_ = now;
  }

  void on_received(Bytes size, Time sent) {
    received_ += size;
    last_sent_ = std::max(last_sent_, sent);
  }

  /// A burst of a few round trips has no time to speed up, so it opens faster than the last one went. One that would be
  /// over before it could learn anything opens at `ceiling`, or it would repeat a slow one's rate for ever.
  Rate opening_rate(Rate ceiling, Seconds round_trip, bool has_computed) const {
    if (size_ < ceiling * (kBlindTrips * round_trip) + Bytes(1)) return ceiling;
    // A short gap leaves other jobs no time to begin.
    const double part = has_computed ? kOpeningPart : 1;
    return std::min(ceiling, rate_ * (part + std::min(1.0, kFewTrips * (rate_ * round_trip / size_))));
  }

 private:
  static constexpr double kOpeningPart = 0.5;
  static constexpr double kFewTrips = 8;
  static constexpr double kBlindTrips = 3;

  Bytes size_;
  Rate rate_;
  Time began_;  // These three describe the present burst.
  Time last_sent_;
  Bytes received_;
};

}  // namespace taketurns
