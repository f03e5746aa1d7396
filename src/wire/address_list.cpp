#include "wire/address_list.h"

#include <algorithm>
#include <cstring>

namespace taketurns {
namespace {

constexpr uint8_t kIsIpv6 = 0x80;

size_t length_of(bool is_ipv4) { return is_ipv4 ? 4 : 16; }

bool is_remote_unicast(const Address& address) {
  if (!address.is_ipv4()) return address.host[0] != 0 && address.host[0] != 0xff;
  const uint8_t network = address.host[12];
  return network != 0 && network != 127 && (network & 0xf0) != 224 && network != 255;
}

}  // namespace

std::vector<std::byte> encode_addresses(const AddressList& list, size_t room) {
  std::vector<std::byte> bytes;
  for (const auto& [nic, address] : list) {
    const ByteSpan host = std::as_bytes(std::span(address.host)).last(length_of(address.is_ipv4()));
    if (bytes.size() + 1 + host.size() > room) break;
    bytes.push_back(static_cast<std::byte>(address.is_ipv4() ? nic : nic | kIsIpv6));
    std::ranges::copy(host, std::back_inserter(bytes));
  }
  return bytes;
}

AddressList decode_addresses(ByteSpan bytes, uint16_t port) {
  AddressList list;
  while (!bytes.empty() && list.size() < kMaxListedAddresses) {
    const auto first = static_cast<uint8_t>(bytes[0]);
    const size_t length = length_of((first & kIsIpv6) == 0);
    NicAddress entry{static_cast<NicIndex>(first & ~kIsIpv6), Address::ipv4(0, port)};
    if (bytes.size() <= length || entry.nic >= kMaxNics) break;
    std::memcpy(&entry.address.host[entry.address.host.size() - length], &bytes[1], length);
    if (is_remote_unicast(entry.address) && std::ranges::count(list, entry.address, &NicAddress::address) == 0)
      list.push_back(entry);
    bytes = bytes.subspan(1 + length);
  }
  return list;
}

}  // namespace taketurns
