#pragma once

#include <set>

#include "scenario/scenario.h"

namespace taketurns {

/// For each job, the others that may cross one of its links.
using Neighbours = std::vector<std::set<JobId>>;

Neighbours neighbours_of_jobs(const Scenario& scenario);

}  // namespace taketurns
