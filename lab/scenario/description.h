#pragma once

#include <string>

#include "scenario/scenario.h"

namespace taketurns {

/// For a terminal: the scenario's size, each job's solo time and bound, and the busiest links.
std::string describe(const Scenario& scenario);

/// A warning if `scale` leaves so few packets in a queue or a burst that policies may compare otherwise than at full
/// size. Else empty.
std::string describe_coarse_scale(const Scenario& scenario);

}  // namespace taketurns
