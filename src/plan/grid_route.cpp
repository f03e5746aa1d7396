// journal/plans.md has the measurements behind these choices.
#include <utility>

#include "plan/chunk_pool.h"
#include "plan/grid_steps.h"
#include "plan/hash.h"

namespace taketurns::collective {
namespace {

/// A ring keeps a NIC busy if each hop has this many times the bytes that the NIC sends during a hop's delay.
constexpr uint64_t kRingMargin = 2;
/// Below this, a direct exchange is faster. The gap between the two allows for errors in the measurement.
constexpr uint64_t kLeastRingMarginInPercent = 130;
/// A ring of fewer hosts would save the spine nothing that is worth another level.
constexpr int kShortestRing = 4;
/// A direct exchange in a longer row costs more in messages than it saves in hops.
constexpr int kLongestRow = 16;
/// But a row that was meant for a ring is exchanged directly up to this length, if the path turns out to be long.
constexpr int kLongestDirectRow = 64;
constexpr int kLongestDirectRowInHost = 8;

/// A call is cut into up to so many segments, as long as a host still sends this much for each in its first hop.
constexpr size_t kLeastHopOfSegment = 64'000;
constexpr size_t kSegmentsForOverlap = 4;
/// In chunks. Within one host a chunk should still be in the cache when it is passed on. Across a network, the window
/// must not limit the bytes in flight.
constexpr size_t kWindowInHost = 2;
constexpr size_t kWindowBetweenHosts = 64;

/// An all-gather has one block for each host, which some rows cannot deal evenly. With a row or two more or fewer, no
/// NIC sends over a tenth more than its part.
Nesting nest_for_gather(int hosts) {
  Nesting usual = nest(hosts, kLongestRow);
  if (usual.size() != 2) return usual;
  for (const int more : {0, -1, 1, -2, 2}) {
    const Partition level{hosts, usual.front().rows + more};
    const int64_t sent = level.most_sent(hosts) + level.rows - 1;
    if (std::max(level.rows, level.longest()) <= kLongestRow && 10 * sent <= 11 * (hosts - 1))
      return {level, {level.rows, 1}};
  }
  return usual;
}

/// A ring leaves each rack once, so the first rows are as long as a ring can afford to be. The other levels then carry
/// only a small part of the bytes.
Nesting nest_hosts(int hosts, size_t size, const PathModel& path, bool is_gather) {
  const uint64_t longest_ring = size / (kRingMargin * path.bytes_per_hop());
  if (std::cmp_greater_equal(longest_ring, hosts)) return {{hosts, 1}};
  if (longest_ring < kShortestRing) return is_gather ? nest_for_gather(hosts) : nest(hosts, kLongestRow);
  const Partition rings{hosts, divide_up(hosts, static_cast<int>(longest_ring))};
  Nesting nesting = nest(rings.rows, kLongestRow);
  nesting.insert(nesting.begin(), rings);
  return nesting;
}

/// The fewest segments in which no block's part is larger than a chunk.
size_t least_segments(const Plan& plan, size_t blocks) {
  if (plan.call.kind == CallKind::all_reduce) return divide_up<size_t>(plan.call.size, blocks * kChunkSize);
  const size_t largest = std::max(std::ranges::max(plan.inputs, {}, &Input::size).size(),
                                  std::ranges::max(plan.outputs, {}, &Output::size).size());
  return divide_up(largest, kChunkSize);
}

// A direct gather reads each block from memory only once.
GridRoute route_within_host(const Plan& plan, int ranks) {
  // GCC 12 destroys a nested aggregate's members twice if a later initializer throws, so these are assignments.
  GridRoute route{};
  route.shape.nesting = {{ranks, 1}};
  route.is_ring = {plan.call.kind != CallKind::all_gather || ranks > kLongestDirectRowInHost};
  route.segments = least_segments(plan, ranks);
  route.window = route.batch = kWindowInHost;
  return route;
}

}  // namespace

uint64_t GridRoute::hash() const {
  uint64_t hash = extend_hash(0, shape.has_host_level, shape.has_owners, shape.feeds_ring, shape.has_gateways);
  for (const Partition& level : shape.nesting) hash = extend_hash(hash, level.items, level.rows);
  for (const bool each : is_ring) hash = extend_hash(hash, each);
  return extend_hash(hash, segments, window, batch);
}

GridRoute choose_route(const Plan& plan, const Topology& topology) {
  const int hosts = topology.host_count();
  if (hosts == 1) return route_within_host(plan, topology.size());
  const size_t size = plan.call.size;
  const size_t per_host = topology.most_on_a_host();
  const PathModel path = topology.path(plan.megabits);
  const bool is_gather = plan.kernel == nullptr;
  GridRoute route{{.has_host_level = per_host > 1,
                   .nesting = nest_hosts(hosts, size, is_gather ? path : kNominalPath, is_gather),
                   .has_owners = plan.call.kind != CallKind::all_reduce}};
  size_t bytes = size;
  for (const Partition& level : route.shape.nesting) {
    bytes /= level.longest();
    route.is_ring.push_back(100 * bytes >= kLeastRingMarginInPercent * path.bytes_per_hop() ||
                            level.longest() > kLongestDirectRow);
  }
  const bool starts_with_ring = route.is_ring.front();
  route.shape.feeds_ring = route.shape.has_host_level && starts_with_ring;
  if (route.shape.has_host_level) {
    route.is_ring.insert(route.is_ring.begin(), topology.most_on_a_host() > kLongestDirectRow);
    route.shape.has_gateways = !route.is_ring[0] && topology.suits_gateways(plan.megabits);
  }

  const size_t first_hop =
      size /
      (size >= kShortestRing * kRingMargin * kNominalPath.bytes_per_hop() ? route.shape.nesting.front().longest() : 4);
  route.segments = std::max(least_segments(plan, route.shape.items_with_blocks() * per_host),
                            std::min(first_hop / kLeastHopOfSegment, kSegmentsForOverlap));
  route.batch = kWindowBetweenHosts;
  route.window = starts_with_ring ? std::max(kWindowBetweenHosts / per_host, kSegmentsForOverlap) : 1;
  return route;
}

}  // namespace taketurns::collective
