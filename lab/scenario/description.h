#pragma once

#include <string>

#include "scenario/scenario.h"

namespace taketurns {

/// For a terminal: the scenario's size, each job's solo time and bound, and the busiest links.
std::string describe(const Scenario& scenario);

}  // namespace taketurns
