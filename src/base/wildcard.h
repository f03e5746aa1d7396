#pragma once

#include "taketurns/address.h"

namespace taketurns {

/// 0.0.0.0 or [::], with any port.
inline bool is_wildcard(const Address& address) {
  return address.host == Address().host || address.host == Address::ipv4(0, 0).host;
}

/// Within fe80::/10.
inline bool is_link_local(const Address& address) {
  return address.host[0] == 0xfe && (address.host[1] & 0xc0) == 0x80;
}

}  // namespace taketurns
