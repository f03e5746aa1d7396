// The steps of gather, scatter and all_to_all, in which each block goes straight to its rank.
#pragma once

#include "plan/plan.h"
#include "plan/topology.h"

namespace taketurns::collective {

/// See Settings::queue_budget.
void add_direct_steps(Plan& plan, const Topology& topology, Duration queue_budget);

}  // namespace taketurns::collective
