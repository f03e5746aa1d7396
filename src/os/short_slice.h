#pragma once

#include "taketurns/units.h"

namespace taketurns {

/// Asks the scheduler to run the calling thread soon after it wakes, in return for shorter time slices. The thread's
/// share of the processor stays the same, so this needs no privilege. Linux before 6.12 ignores it.
void request_short_slice();
/// Returns the calling thread's time slice, or zero if the kernel does not report it.
Duration scheduler_slice();

}  // namespace taketurns
