// Finds a group's sites from the round trips between its ranks. journal/sites.md has the reasons.
#pragma once

#include "plan/topology.h"

namespace taketurns::collective {

/// A join times few pairs, and each only once or twice. If that leaves room for a gap, this returns one rank from each
/// set of hosts that are known to be near each other. Otherwise it returns none.
std::vector<int> ranks_to_time_again(const Topology& topology, std::vector<RoundTrip> trips);

/// Returns a Location::site for each rank. They are all equal unless the gap is unmistakable, since the order of a
/// reduction follows the sites.
std::vector<uint64_t> find_sites(const Topology& topology, std::vector<RoundTrip> trips);

/// Whether slightly different round trips would give other sites.
bool are_sites_in_doubt(const Topology& topology, std::vector<RoundTrip> trips);

}  // namespace taketurns::collective
