#pragma once

#include "taketurns/units.h"

namespace taketurns {

/// Stands in for the rate of loopback, and of interfaces that state none. It must be above every real rate.
inline constexpr Rate kUnknownNicRate = Rate::bits_per_second(1600e9);

}  // namespace taketurns
