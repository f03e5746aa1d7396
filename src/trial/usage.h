// Reads where this host's time goes.
#pragma once

#include "trial/record.h"

namespace taketurns::trial {

/// The totals so far, without `checking` and `paused`. If the kernel hides the cores' times, they are zero.
Usage read_usage();
Usage usage_since(const Usage& before);
/// The calling thread's processor time.
Duration thread_time();

}  // namespace taketurns::trial
