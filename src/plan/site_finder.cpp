#include "plan/site_finder.h"

#include <algorithm>
#include <numeric>

namespace taketurns::collective {
namespace {

/// A way between sites is this many times as long as any that is needed to connect the hosts of a site.
constexpr uint32_t kLeastGap = 4;
/// Among more, a join may time no pair of one site, as when three sites take turns.
constexpr int kMostHostsAllTimed = 5;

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

}  // namespace

std::vector<RoundTrip> apparent_crossings(const Topology& topology, std::vector<RoundTrip> trips) {
  const std::vector<RoundTrip> tree = spanning_trips(topology, std::move(trips));
  const auto is_far = [](const RoundTrip& trip) { return trip.microseconds >= kLeastCrossing.count(); };
  const auto near = std::ranges::adjacent_find(tree, [&](const RoundTrip& shorter, const RoundTrip& longer) {
    return is_far(longer) && longer.microseconds >= kLeastGap * shorter.microseconds;
  });
  if (near != tree.end()) return {std::next(near), tree.end()};
  if (topology.host_count() > kMostHostsAllTimed && !tree.empty() && is_far(tree.front())) return {tree.front()};
  return {};
}

}  // namespace taketurns::collective
