#include "plan/site_finder.h"

#include <algorithm>
#include <numeric>

namespace taketurns::collective {
namespace {

/// No way between two sites is shorter than this. Busy clouds have 2 to 4 ms within one.
constexpr uint32_t kLeastCrossingUs = 7000;
/// It is also this many times as long as any that is needed to connect the hosts of a site.
constexpr uint32_t kLeastGap = 4;
/// The least round trip of an idle path varies by far less than this between runs.
constexpr uint64_t kPercentInDoubt = 15;

/// Sets of hosts, each known by its first.
class HostSets {
 public:
  explicit HostSets(const Topology& topology) : topology_(topology), parents_(topology.host_count()) {
    std::iota(parents_.begin(), parents_.end(), 0);
  }

  int of(int rank) {
    int host = topology_.host_of(rank);
    while (parents_[host] != host) host = parents_[host] = parents_[parents_[host]];
    return host;
  }

  /// Returns whether the two were apart.
  bool join(const RoundTrip& trip) {
    const int one = of(trip.one);
    const int other = of(trip.other);
    parents_[std::max(one, other)] = std::min(one, other);
    return one != other;
  }

 private:
  const Topology& topology_;
  std::vector<int> parents_;
};

/// The shortest trips that connect the hosts, in order. So one near neighbour is enough, whatever else was measured.
std::vector<RoundTrip> spanning_trips(const Topology& topology, std::vector<RoundTrip> trips) {
  std::ranges::stable_sort(trips, {}, &RoundTrip::microseconds);
  HostSets sets(topology);
  std::vector<RoundTrip> tree;
  for (const RoundTrip& trip : trips) {
    if (sets.join(trip)) tree.push_back(trip);
  }
  return tree;
}

HostSets sets_below(const Topology& topology, const std::vector<RoundTrip>& tree, uint32_t limit) {
  HostSets sets(topology);
  for (const RoundTrip& trip : tree) {
    if (trip.microseconds < limit) sets.join(trip);
  }
  return sets;
}

/// The longer side of each gap is taken at `percent` of its length.
std::vector<uint64_t> sites_in(const Topology& topology, const std::vector<RoundTrip>& tree, uint64_t percent) {
  const auto near = std::ranges::adjacent_find(tree, [percent](const RoundTrip& shorter, const RoundTrip& longer) {
    return longer.microseconds * percent / 100 >= std::max(kLeastCrossingUs, kLeastGap * shorter.microseconds);
  });
  std::vector<uint64_t> sites(topology.size());
  if (near == tree.end() || std::ssize(tree) + 1 < topology.host_count()) return sites;
  HostSets sets = sets_below(topology, tree, near->microseconds + 1);
  for (int rank = 0; rank < topology.size(); ++rank) sites[rank] = 1 + sets.of(rank);
  return sites;
}

}  // namespace

std::vector<int> ranks_to_time_again(const Topology& topology, std::vector<RoundTrip> trips) {
  const std::vector<RoundTrip> tree = spanning_trips(topology, std::move(trips));
  const auto far = std::ranges::lower_bound(tree, kLeastCrossingUs, {}, &RoundTrip::microseconds);
  if (topology.host_count() < 3 || (far == tree.end() && std::ssize(tree) + 1 == topology.host_count())) return {};
  const uint32_t crossing = far == tree.end() ? kLeastCrossingUs : far->microseconds;
  HostSets sets = sets_below(topology, tree, std::min(crossing / kLeastGap, kLeastCrossingUs));
  std::vector<int> ranks;
  for (int host = 0; host < topology.host_count(); ++host) {
    if (sets.of(topology.hosts()[host][0]) == host) ranks.push_back(topology.hosts()[host][0]);
  }
  return ranks;
}

std::vector<uint64_t> find_sites(const Topology& topology, std::vector<RoundTrip> trips) {
  return sites_in(topology, spanning_trips(topology, std::move(trips)), 100);
}

bool are_sites_in_doubt(const Topology& topology, std::vector<RoundTrip> trips) {
  const std::vector<RoundTrip> tree = spanning_trips(topology, std::move(trips));
  return sites_in(topology, tree, 100 - kPercentInDoubt) != sites_in(topology, tree, 100 + kPercentInDoubt);
}

}  // namespace taketurns::collective
