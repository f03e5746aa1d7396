#pragma once

#include "taketurns/address.h"

namespace taketurns {

/// 0.0.0.0 or [::], with any port.
inline bool is_wildcard(const Address& address) {
  return address.host == Address().host || address.host == Address::ipv4(0, 0).host;
}

}  // namespace taketurns
