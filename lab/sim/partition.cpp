#include "sim/partition.h"

#include <algorithm>
#include <numeric>

#include "scenario/load.h"

namespace taketurns::sim {
namespace {

constexpr size_t kMaxShards = 64;
/// Each shard looks for mail from every other, so there are more than kFewShards only if each is this busy.
constexpr size_t kFewShards = 16;
constexpr double kManyCrossingsPerRound = 32;
/// Shards meet after every link delay, which is worth it only if each has this much to do in between.
constexpr double kMinCrossingsPerRound = 8;
/// With fewer workers in each shard, the bursts in progress may all be in a few shards.
constexpr size_t kMinWorkersPerShard = 32;

/// Workers on one switch stay together, as far as shards of equal size allow.
std::vector<ShardId> place_workers(const Scenario& scenario, size_t shards) {
  std::vector<WorkerId> order(scenario.workers.size());
  std::iota(order.begin(), order.end(), 0);
  std::stable_sort(order.begin(), order.end(), [&](WorkerId a, WorkerId b) {
    return scenario.workers[a].attached_to < scenario.workers[b].attached_to;
  });
  std::vector<ShardId> places(order.size());
  for (size_t rank = 0; rank < order.size(); ++rank) places[order[rank]] = rank * shards / order.size();
  return places;
}

/// A port goes with the workers at its near end, or failing that at its far end, so a spine is split by port.
std::vector<ShardId> place_links(const Scenario& scenario, const Partition& partition) {
  std::vector<std::optional<ShardId>> homes(scenario.switches.size());
  std::vector<ShardId> places(scenario.links.size());
  for (WorkerId id = 0; id < scenario.workers.size(); ++id) {
    const Worker& worker = scenario.workers[id];
    for (uint32_t nic = 0; nic < worker.nics; ++nic) {
      const LinkId uplink = worker.uplink_of(nic);
      homes[scenario.links[uplink].to.id] = places[uplink] = places[uplink + 1] = partition.workers[id];
    }
  }
  for (LinkId id = 0; id < scenario.trunk_count(); ++id) {
    const Link& link = scenario.links[id];
    places[id] = homes[link.from.id].value_or(homes[link.to.id].value_or(id / 2 % partition.shards));
  }
  return places;
}

}  // namespace

Partition partition(const Scenario& scenario) {
  Rate traffic;
  for (const Rate rate : offered_load(scenario).links) traffic = traffic + rate;
  const size_t unit = scenario.whole_batches ? kMaxBatchBytes / 2 : scenario.mtu.count();
  const double crossings_per_second = traffic.bytes_per_second() / static_cast<double>(unit);
  const double per_round = crossings_per_second * to_seconds(scenario.shortest_delay());
  const double useful_shards = std::max(std::min(per_round / kMinCrossingsPerRound, static_cast<double>(kFewShards)),
                                        per_round / kManyCrossingsPerRound);
  const size_t max_shards = std::clamp<size_t>(scenario.workers.size() / kMinWorkersPerShard, 1, kMaxShards);

  Partition result{.shards = static_cast<size_t>(std::clamp(useful_shards, 1.0, static_cast<double>(max_shards)))};
  result.slot = std::clamp<Duration>(from_seconds(static_cast<double>(result.shards) / crossings_per_second),
                                     Duration(8), std::chrono::microseconds(16));
  result.workers = place_workers(scenario, result.shards);
  result.links = place_links(scenario, result);
  return result;
}

}  // namespace taketurns::sim
