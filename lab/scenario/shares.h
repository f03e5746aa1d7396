// Ideal shares of links, and the reference times that follow from them.
#pragma once

#include <vector>

#include "scenario/scenario.h"

namespace taketurns {

/// For each link, how many flows ever cross it.
std::vector<uint32_t> count_crossings(const Scenario& scenario);

/// Fills in every Step's solo and equal-share time.
void work_out_reference_times(Scenario& scenario);

}  // namespace taketurns
