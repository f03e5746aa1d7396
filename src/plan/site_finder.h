// Tells from the round trips between a group's ranks whether it may span sites that nobody has stated.
#pragma once

#include "plan/topology.h"

namespace taketurns::collective {

/// No way between two sites is shorter than this. Busy clouds have 2 to 4 ms within one.
inline constexpr std::chrono::microseconds kLeastCrossing{7000};

/// The trips that seem to lead from one site to another. A queue looks the same, so they must never shape a plan.
/// journal/sites.md has the reasons.
std::vector<RoundTrip> apparent_crossings(const Topology& topology, std::vector<RoundTrip> trips);

}  // namespace taketurns::collective
