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
/// The way between sites idles while the first segment is reduced and the last is gathered, so there are more.
constexpr size_t kSegmentsWithSites = 16;
/// A host passes on only whole messages. On a long path a hop has up to so many, so that a late one idles no NIC.
constexpr size_t kSlicesInHop = 16;
/// Smaller ones would cost more Acks, and be too quick to time. So there are none until the rate is known.
constexpr uint64_t kLeastSlice = 16'000;
constexpr uint64_t kLeastSliceMicroseconds = 250;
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
/// only a small part of the bytes. But a few hosts stand in one row, which is a single ring if the path turns out slow.
Nesting nest_hosts(int hosts, size_t size, const PathModel& path, bool is_gather) {
  const uint64_t longest_ring = size / (kRingMargin * path.bytes_per_hop());
  if (hosts <= kLongestRow || std::cmp_greater_equal(longest_ring, hosts)) return {{hosts, 1}};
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

/// A batch of an all-reduce has no result before half of its time. With two ranks, a Staging as slow as the link then
/// adds half. So there are up to four, if each lasts for many hops at the fastest that the NICs could be.
size_t batches_for_two_ranks(size_t size, const Topology& topology) {
  constexpr size_t kBatches = 4;
  constexpr size_t kLeastHops = 16;
  constexpr size_t kLeastBytes = 4'000'000;
  const PathModel fastest{topology.crossing().round_trip,
                          std::max(topology.stated_megabits(), kNominalPath.megabits_per_second)};
  return std::clamp<size_t>(size / std::max<size_t>(kLeastBytes, kLeastHops * fastest.bytes_per_hop()), 1, kBatches);
}

/// Smaller sites get further levels with a single member.
std::vector<Nesting> nest_sites(const Topology& topology, size_t size, const PathModel& path, bool is_gather) {
  std::vector<Nesting> sites;
  sites.reserve(topology.site_count());
  for (int site = 0; site < topology.site_count(); ++site)
    sites.push_back(nest_hosts(static_cast<int>(topology.hosts_in_site(site).size()), size, path, is_gather));
  const size_t levels = std::ranges::max(sites, {}, &Nesting::size).size();
  for (Nesting& site : sites) site.resize(levels, {1, 1});
  return sites;
}

// A direct gather reads each block from memory only once.
GridRoute route_within_host(const Plan& plan, int ranks) {
  // GCC 12 destroys a nested aggregate's members twice if a later initializer throws, so these are assignments.
  GridRoute route{};
  route.shape.in_sites = {{{ranks, 1}}};
  route.is_ring = {plan.call.kind != CallKind::all_gather || ranks > kLongestDirectRowInHost};
  route.segments = least_segments(plan, ranks);
  route.window = route.batch = kWindowInHost;
  return route;
}

}  // namespace

uint64_t GridRoute::hash() const {
  uint64_t hash = extend_hash(0, shape.has_host_level, shape.has_owners, shape.feeds_ring, shape.has_gateways);
  for (const Nesting& site : shape.in_sites) {
    for (const Partition& level : site) hash = extend_hash(hash, level.items, level.rows);
  }
  for (const bool each : is_ring) hash = extend_hash(hash, each);
  return extend_hash(hash, segments, slices, window, batch);
}

GridRoute choose_route(const Plan& plan, const Topology& topology) {
  const int hosts = topology.host_count();
  if (hosts == 1) return route_within_host(plan, topology.size());
  const size_t size = plan.call.size;
  const size_t per_host = topology.most_on_a_host();
  const PathModel path = topology.path(plan.megabits);
  const bool is_gather = plan.kernel == nullptr;
  GridRoute route{};
  GridShape& shape = route.shape;
  shape.has_host_level = per_host > 1;
  shape.in_sites = nest_sites(topology, size, is_gather ? path : kNominalPath, is_gather);
  shape.of_sites = nest(topology.site_count(), kLongestRow);
  shape.has_owners = plan.call.kind != CallKind::all_reduce;
  const Nesting& largest = shape.in_sites[topology.largest_site()];

  const size_t first_hop =
      size / (size >= kShortestRing * kRingMargin * kNominalPath.bytes_per_hop() ? largest.front().longest() : 4);
  route.segments = std::max(
      least_segments(plan, shape.hosts_with_blocks(topology) * per_host),
      std::min(first_hop / kLeastHopOfSegment, topology.has_sites() ? kSegmentsWithSites : kSegmentsForOverlap));

  size_t bytes = size;
  size_t busy_window = 1;  // The least that keeps every ring busy.
  const auto add_level = [&](const Partition& level, const PathModel& way, bool may_be_ring) {
    bytes /= level.longest();
    const bool is_ring = may_be_ring && 100 * bytes >= kLeastRingMarginInPercent * way.bytes_per_hop();
    route.is_ring.push_back(is_ring || level.longest() > kLongestDirectRow);
    if (route.is_ring.back())
      busy_window = std::max(busy_window, 2 + kRingMargin * way.bytes_per_hop() * route.segments / (bytes + 1));
  };
  for (const Partition& level : largest) add_level(level, path, true);
  // Each pair of distant sites may have a path of its own, and a ring would cross them one after another.
  for (const Partition& level : shape.of_sites)
    add_level(level, topology.crossing(plan.megabits), !topology.crossing().is_long());

  const bool starts_with_ring = route.is_ring.front();
  shape.feeds_ring = shape.has_host_level && starts_with_ring;
  if (shape.has_host_level) {
    route.is_ring.insert(route.is_ring.begin(), topology.most_on_a_host() > kLongestDirectRow);
    shape.has_gateways = !route.is_ring[0] && topology.suits_gateways(plan.megabits);
  }
  route.batch = kWindowBetweenHosts * topology.crossing().window_factor();
  if (topology.size() == 2 && !shape.has_owners)
    route.batch = std::min(route.batch, divide_up(route.segments, batches_for_two_ranks(size, topology)));
  // A window leaves its site only in its ring's last hop.
  route.window = topology.has_sites() ? busy_window
                 : starts_with_ring   ? std::max(route.batch / per_host, kSegmentsForOverlap)
                                      : 1;
  if (starts_with_ring && path.is_long() && plan.megabits > 0) {
    const uint64_t least_slice = std::max(kLeastSlice, path.megabits_per_second * kLeastSliceMicroseconds / 8);
    const size_t in_hop = std::min(size / largest.front().longest() / least_slice, kSlicesInHop);
    route.slices = std::max<size_t>(in_hop / route.segments, 1);
    route.window *= route.slices;
    route.batch *= route.slices;
  }
  return route;
}

}  // namespace taketurns::collective
