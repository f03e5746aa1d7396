#pragma once

#include <atomic>

#include "taketurns/units.h"

namespace taketurns {

/// When this host's own firewall or routes last kept one of this process's datagrams from leaving.
inline std::atomic<Time> last_refused_send = Time::min();

}  // namespace taketurns
