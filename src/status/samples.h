#pragma once

#include "status/history.h"

namespace taketurns::status {

/// Lost time is that of the last so many seconds, or bursts if those take longer. Evidence may be twice as old.
inline constexpr double kJudged = 30;

/// A moment within a burst.
struct Sample {
  double from;
  double to;
  double rate;
  double queue;  ///< In whole microseconds, so that rounding errors make no pattern.
};

/// Samples that are spread over one Sending of a job.
struct Samples {
  Samples(const History& job, const Sending& own);

  /// Nothing at the ends of a burst, which are slow even alone.
  std::optional<Sample> between(double from, double to) const;

  const Sending& sending;
  double round_trip;
  double length;  ///< Of a sample. It is at least a round trip, in which a flow reacts only once.
  std::vector<Sample> all;
  double rate = 0;  ///< Their mean.
};

}  // namespace taketurns::status
