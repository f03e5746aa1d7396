// Which core each of a host's processes is pinned to, on a crowded machine.
#pragma once

#include <optional>
#include <vector>

#include "launch/placement.h"

namespace taketurns {

/// Cores are counted from zero, among those that the run may use. Only the host's own entries mean anything.
struct CorePlan {
  std::vector<size_t> parts;    ///< By PartId.
  std::vector<size_t> workers;  ///< By WorkerId.
};

/// Gives the cores equal work. Workers stay on their switch's core where possible, which avoids interrupts between
/// cores. Returns nothing if the processes are better left unpinned.
std::optional<CorePlan> plan_cores(const Scenario& scenario, const Placement& placement, HostIndex host, size_t cores);

/// Binds this process to the `nth` of the cores that it could use before the first call.
void pin_to_core(size_t nth);

}  // namespace taketurns
