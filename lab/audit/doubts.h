// Faults of a run's own machines, real or simulated, for whose delays the transport is not to blame.
#pragma once

#include <string>
#include <vector>

#include "workload/record.h"

namespace taketurns {

/// Describes a simulation's noise if it is more than the checks allow for. Otherwise empty.
std::string heavy_noise(const Run& run);

/// One line for each kind of fault that the run had and its scenario's events do not list.
std::vector<std::string> find_doubts(const Run& run);

}  // namespace taketurns
