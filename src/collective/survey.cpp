#include "collective/survey.h"

#include "base/nic_rate.h"
#include "plan/small_steps.h"

namespace taketurns::collective {

Survey::Survey(const Environment& environment, const Roster& roster)
    : roster_(roster),
      queue_budget_(environment.queue_budget),
      own_{{environment.host_id, environment.nic_id}, own_nics(roster.transport)},
      entries_(roster.size()) {}

// The locations follow the seats, by when some round trips have been timed.
void Survey::add_steps(Plan& join) {
  const Output locations = std::as_writable_bytes(std::span(entries_));
  add_join_steps(join.eager, roster_.rank, roster_.size(), join.outputs[0]);
  join.copy_own_block(std::as_bytes(std::span(&own_, 1)), locations.first(sizeof own_));
  add_join_steps(join.eager, roster_.rank, roster_.size(), locations);
}

// Queues and busy hosts only ever add to a round trip, so the least one is the best.
void Survey::measure() {
  for (const FlowStatistics& flow : roster_.transport.udp_paths()) {
    if (flow.peer.host == roster_.members[roster_.rank].host || flow.round_trip <= Duration()) continue;
    const auto round_trip =
        static_cast<uint32_t>(std::chrono::ceil<std::chrono::microseconds>(flow.round_trip).count());
    if (own_.location.round_trip_us != 0 && own_.location.round_trip_us <= round_trip) continue;
    own_.location.round_trip_us = round_trip;
    if (flow.nic_rate != kUnknownNicRate)
      own_.location.megabits_per_second = static_cast<uint32_t>(flow.nic_rate / Rate::bits_per_second(1e6));
  }
}

Layout Survey::result() const {
  std::vector<Location> by_rank(entries_.size());
  for (int step = 0; step < roster_.size(); ++step) {
    const int rank = (roster_.rank + step) % roster_.size();
    by_rank[rank] = entries_[step].location;
    roster_.directory.on_nics(rank, entries_[step].nics);
  }
  return {Topology(roster_.rank, by_rank, roster_.members), queue_budget_};
}

}  // namespace taketurns::collective
