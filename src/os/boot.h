#pragma once

#include "taketurns/units.h"

namespace taketurns {

/// Names the host's present boot. If /proc does not show it, the name is one that no other
/// process has.
uint64_t read_boot();
Duration time_since_boot();

}  // namespace taketurns
