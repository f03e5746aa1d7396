// Keeps the process's busy threads off each other's cores, whichever endpoint or shard they serve. In a virtual machine
// Linux treats idle cores as unavailable, so it often wakes a thread on a busy one and leaves it there.
#pragma once

#include "taketurns/units.h"

namespace taketurns {

/// Lets claim_core() move the calling thread, which must be the library's own. The application's threads never move.
void allow_moves();
/// Says that the calling thread is busy. If another has claimed its core, one of the two moves to a core that none has
/// claimed. No thread stays pinned. It takes a system call only to move.
void claim_core(Time now);
/// Call this before a sleep. A claim that is not renewed also lapses by itself, after a few time slices.
void release_core();

}  // namespace taketurns
