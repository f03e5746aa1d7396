#pragma once

#include "scenario/scenario.h"

namespace taketurns {

/// A few small jobs of any pattern, hit by events of every kind that may overlap, be very short or never be undone.
Scenario random_outages(uint64_t seed);

}  // namespace taketurns
