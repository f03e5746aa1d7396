#include "telemetry/snapshot.h"

#include <algorithm>
#include <tuple>

namespace taketurns::telemetry {

bool has_local_name(const ProcessIdentity& process) {
  return process.job.starts_with("127.0.0.1:") || process.job.starts_with("localhost:");
}

void add_counters(EndpointActivity& sum, const EndpointActivity& part) {
  sum.total += part.total;
  sum.waited += part.waited;
  sum.received += part.received;
  sum.bursts += part.bursts;
  sum.collectives += part.collectives;
  sum.unawaited += part.unawaited;
  sum.packets_rejected += part.packets_rejected;
  sum.time_lost += part.time_lost;
  if (part.is_closed) return;
  sum.timer_lateness = std::max(sum.timer_lateness, part.timer_lateness);
  sum.nics_down = std::max(sum.nics_down, part.nics_down);
}

const GroupActivity* main_group(const Snapshot& snapshot) {
  const GroupActivity* main = nullptr;
  std::tuple<bool, int, Time> best;
  for (const EndpointActivity& endpoint : snapshot.endpoints) {
    for (const GroupActivity& group : endpoint.groups) {
      const bool numbers_the_job = group.has_job_ranks || group.is_successor || group.size >= snapshot.process.launched;
      const std::tuple merit(!endpoint.is_closed, group.size, group.opened);
      if (numbers_the_job && merit > best) std::tie(main, best) = std::pair(&group, merit);
    }
  }
  return main;
}

// A group comes before the launcher, whose variables all the children of one task inherit.
int rank_of(const Snapshot& snapshot) {
  const GroupActivity* group = main_group(snapshot);
  return group != nullptr ? group->rank : snapshot.process.rank;
}

}  // namespace taketurns::telemetry
