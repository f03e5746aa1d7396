// Whether two runs were played alike, so that a difference in their figures is that of their policies.
#pragma once

#include <string>

#include "workload/record.h"

namespace taketurns {

/// Names the first option that changes how any job sends, even alone, and in which the two differ. Empty if there is
/// none.
std::string unlike_transport(const Run& baseline, const Run& run);

/// For two runs of one scenario, names the first option, other than the policy and the seed, in which the two differ.
/// Empty if there is none.
std::string unlike_option(const Run& baseline, const Run& run);

}  // namespace taketurns
