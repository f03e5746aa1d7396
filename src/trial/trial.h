// Plays periodic jobs between real hosts, on Taketurns and on the kernel's TCP by turns.
#pragma once

#include "trial/options.h"
#include "trial/record.h"

namespace taketurns::trial {

/// Call it on each host, with a complete launch. If one fails, it throws Error on all.
Record play(const Options& options);

}  // namespace taketurns::trial
