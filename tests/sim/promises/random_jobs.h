// Random mixes of unlike jobs, with no other traffic.
#pragma once

#include <cstdint>

#include "scenario/scenario.h"

namespace taketurns {

/// Two to five jobs on one slow link, with noisy hosts. Most sets have the default settings, and some have NICs that
/// are faster than the link.
Scenario random_jobs_on_a_link(uint64_t seed);

/// Up to ten jobs on a chain of two to four links, which they load to between 80% and 100%. One crosses all the links.
Scenario random_jobs_on_a_chain(uint64_t seed);

}  // namespace taketurns
