#pragma once

#include "taketurns/units.h"

namespace taketurns {

/// One flow's part of its endpoint's bursts. The flow keeps it, and BurstTracker fills it in.
struct BurstPart {
  uint64_t burst = 0;  // The number of the burst that `delivered` belongs to.
  Bytes delivered;
  Bytes backlog;
};

}  // namespace taketurns
