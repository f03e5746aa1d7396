#pragma once

#include <chrono>

#include "taketurns/units.h"

namespace taketurns {

/// The host's own clock, for the parts that the simulator does not run. The others are told the time.
inline Time real_now() { return std::chrono::steady_clock::now(); }

}  // namespace taketurns
