#pragma once

#include "taketurns/units.h"

namespace taketurns {

/// Stands in for the rate of loopback, and of interfaces that state none.
inline constexpr Rate kUnknownNicRate = Rate::bits_per_second(400e9);

}  // namespace taketurns
