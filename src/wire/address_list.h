#pragma once

#include "platform/platform.h"

namespace taketurns {

/// No list has more entries.
inline constexpr size_t kMaxListedAddresses = 3 * size_t{kMaxNics};

/// Encodes as many entries as fit `room`, without their ports. Each is its NIC's index, with the high bit set for IPv6,
/// and then 4 or 16 bytes.
std::vector<std::byte> encode_addresses(const AddressList& list, size_t room);

/// Gives each address this port, so that a peer cannot name another service. It leaves out those that cannot be one
/// other host's, such as loopback and multicast, and stops at a malformed entry.
AddressList decode_addresses(ByteSpan bytes, uint16_t port);

}  // namespace taketurns
