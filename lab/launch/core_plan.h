// Which core each of a host's processes keeps to, on a crowded machine.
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

/// Gives the cores equal work, and keeps workers with their switch as far as that allows, which spares them the
/// interrupts between cores. Nothing if the processes are better left free.
std::optional<CorePlan> plan_cores(const Scenario& scenario, const Placement& placement, HostIndex host, size_t cores);

/// Binds this process to the `nth` of the cores that it could use before the first call.
void keep_to_core(size_t nth);

}  // namespace taketurns
