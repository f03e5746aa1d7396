#include "telemetry/snapshot.h"

#include <algorithm>

namespace taketurns::telemetry {

void add_counters(EndpointActivity& sum, const EndpointActivity& part) {
  sum.total += part.total;
  sum.waited += part.waited;
  sum.received += part.received;
  sum.bursts += part.bursts;
  sum.collectives += part.collectives;
  sum.packets_rejected += part.packets_rejected;
  sum.time_lost += part.time_lost;
  if (part.is_closed) return;
  sum.timer_lateness = std::max(sum.timer_lateness, part.timer_lateness);
  sum.nics_down = std::max(sum.nics_down, part.nics_down);
}

// A whole job's group comes before the launcher, whose variables all the children of one task inherit.
int rank_of(const Snapshot& snapshot) {
  int rank = snapshot.process.rank;
  int largest = 0;
  for (const EndpointActivity& endpoint : snapshot.endpoints) {
    for (const GroupActivity& group : endpoint.groups) {
      if (group.size <= largest || (!group.has_job_ranks && group.size < snapshot.process.launched)) continue;
      largest = group.size;
      rank = group.rank;
    }
  }
  return rank;
}

}  // namespace taketurns::telemetry
