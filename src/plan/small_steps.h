// The steps of calls with at most kMaxEagerBytes in all, and of the join.
#pragma once

#include "plan/plan.h"
#include "plan/topology.h"

namespace taketurns::collective {

/// Gathers an equal block from each rank, among the ranks that first_neighbours() names. `blocks` holds this rank's
/// first, and takes the others round by number.
void add_join_steps(Steps& steps, int rank, int size, Output blocks);

/// For broadcast, reduce, all_reduce, reduce_scatter and all_gather. The group must have more than one rank.
void add_small_steps(Plan& plan, const Topology& topology);

}  // namespace taketurns::collective
