#pragma once

#include "platform/platform.h"

namespace taketurns {

/// Names the host's present boot, as HostTime::boot does. It reads files in /proc.
uint32_t read_boot();
HostTime read_host_time(uint32_t boot);

}  // namespace taketurns
