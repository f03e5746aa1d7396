// How workers reach the software fabric with plain UDP. Each has a loopback address of its own, and listens there on
// the run's worker port. The same address with a switch's port means "that worker, by way of this switch".
#pragma once

#include <optional>

#include "scenario/scenario.h"
#include "taketurns/address.h"

namespace taketurns {

inline constexpr uint32_t kFirstWorkerHost = 0x7f010000;  // 127.1.0.0

inline Address worker_address(WorkerId worker, uint16_t port) { return Address::ipv4(kFirstWorkerHost + worker, port); }

/// Returns an id beyond any scenario's workers if the address is not a worker's.
inline WorkerId worker_at(const decltype(Address::host)& host) {
  return (uint32_t{host[12]} << 24 | uint32_t{host[13]} << 16 | uint32_t{host[14]} << 8 | host[15]) - kFirstWorkerHost;
}

}  // namespace taketurns
