// Faults of a real run's own machines, for whose delays the transport is not to blame.
#pragma once

#include <string>
#include <vector>

#include "workload/record.h"

namespace taketurns {

/// One line for each kind of fault that the run had and its scenario does not list.
std::vector<std::string> find_doubts(const Run& run);

}  // namespace taketurns
