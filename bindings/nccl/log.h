// Messages go to NCCL's logger, so NCCL_DEBUG and NCCL_DEBUG_FILE apply to them.
#pragma once

#include <atomic>

#include "nccl/nccl_net.h"

namespace taketurns::nccl {

inline std::atomic<Logger> logger = nullptr;

inline void log(LogLevel level, const char* text) {
  const unsigned long subsystems = level == LogLevel::warn ? kAllSubsystems : kInitAndNet;
  if (const Logger write = logger) write(level, subsystems, "taketurns", 0, "NET/Taketurns : %s", text);
}

}  // namespace taketurns::nccl
