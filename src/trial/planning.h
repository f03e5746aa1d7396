// Fits the jobs and the runs to a path.
#pragma once

#include "trial/options.h"
#include "trial/record.h"

namespace taketurns::trial {

/// A larger sum would take too much memory, and too long to check.
inline constexpr Bytes kMaxChosenSize{128'000'000};

struct Path {
  int hosts = 0;
  Duration round_trip{};
  Duration latency{};  ///< Of the smallest sum around the ring.

  /// What each host sends for a sum of this size.
  Bytes sent_for(Bytes size) const { return size * (2.0 * (hosts - 1) / hosts); }
  /// A burst of this length depends on the path's rate, and not on its delay or on the hosts' timers.
  Duration useful_burst() const;
};

/// For how long a lone burst occupies the path. It spends a few round trips on its start and its end.
Duration time_on_path(Duration burst, Duration round_trip);

/// Throws Error(invalid_argument) if too few of the jobs' iterations fit in the duration.
Plan make_plan(const Terms& terms, const Path& path, const std::vector<Contender>& contenders);

}  // namespace taketurns::trial
