// Who waits for whom while a job makes no progress.
#pragma once

#include "status/findings.h"

namespace taketurns::status {

/// They index Job::ranks.
using Ranks = std::vector<size_t>;

/// A shorter wait is over before the files could show it.
inline constexpr double kMinWait = 2;
inline constexpr double kClockSlack = 0.5;

struct Standstill {
  double since = HUGE_VAL;
  double length = 0;  ///< As far as a file has confirmed it.
  Ranks waiting;
  Ranks awaited;       ///< Others wait for them, and they wait for nobody.
  std::string missed;  ///< What they have not done.
  Ranks in_cycles;     ///< They wait for each other.
  /// All that is awaited may yet come from a rank that works, or is on its way. So a long wait is no hang.
  bool may_end = false;
  bool is_inferred = false;  ///< From traffic.
};

/// Follows the waits that the ranks have recorded.
std::optional<Standstill> standstill_of_groups(const Job& job);
/// Infers them from the traffic of a job without groups.
std::optional<Standstill> standstill_of_flows(const Job& job);

Ranks ranks_where(const Job& job, const auto& holds) {
  Ranks found;
  for (size_t index = 0; index < job.ranks.size(); ++index) {
    if (holds(job.ranks[index], index)) found.push_back(index);
  }
  return found;
}

}  // namespace taketurns::status
