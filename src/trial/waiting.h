// Waits that the user can interrupt.
#pragma once

#include "taketurns/group.h"
#include "trial/options.h"

namespace taketurns::trial {

inline constexpr Duration kWatchInterval = std::chrono::milliseconds(50);

inline Error interruption() { return {ErrorCode::cancelled, "the trial was interrupted"}; }

inline void check_interruption(const Options& options) {
  if (options.is_interrupted()) throw interruption();
}

/// Returns once the operation has succeeded. If this throws, the operation has let go of its buffers.
inline void finish(Group& group, const Operation& operation, const Options& options) {
  while (!operation.wait_for(kWatchInterval)) {
    if (!options.is_interrupted()) continue;
    group.abort(interruption().what());
    operation.wait_for(kForever);
    throw interruption();
  }
  operation.wait();
}

}  // namespace taketurns::trial
