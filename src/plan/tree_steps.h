// The large steps of broadcast and reduce.
#pragma once

#include "plan/plan.h"
#include "plan/topology.h"

namespace taketurns::collective {

void add_tree_steps(Plan& plan, const Topology& topology);

}  // namespace taketurns::collective
