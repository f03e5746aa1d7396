#pragma once

#include "taketurns/address.h"

namespace taketurns {

/// 0.0.0.0 or [::], with any port.
inline bool is_wildcard(const Address& address) {
  return address.host == Address().host || address.host == Address::ipv4(0, 0).host;
}

/// It has the same family and port.
inline Address loopback_like(const Address& address) {
  Address ipv6{.port = address.port};
  ipv6.host.back() = 1;
  return address.is_ipv4() ? Address::ipv4(0x7f000001, address.port) : ipv6;
}

inline bool is_loopback(const Address& address) {
  return address.is_ipv4() ? address.host[12] == 127 : address.host == loopback_like(address).host;
}

/// Within fe80::/10.
inline bool is_link_local(const Address& address) {
  return address.host[0] == 0xfe && (address.host[1] & 0xc0) == 0x80;
}

}  // namespace taketurns
