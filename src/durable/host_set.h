#pragma once

#include "durable/digest.h"

namespace taketurns {

inline uint64_t checksum_of_host(const Address& address) {
  return extend_crc(0, std::as_bytes(std::span(address.host)));
}

/// A Bloom filter of host addresses. It may seem to hold ones that it does not.
struct HostSet {
  uint64_t bits = 0;

  static HostSet of(std::span<const Address> addresses) {
    constexpr int kBitsForEach = 3;
    constexpr uint64_t kMixer = 0x9e37'79b9'7f4a'7c15;  // Neighbouring addresses have related CRCs.
    HostSet set;
    for (const Address& address : addresses) {
      uint64_t hash = checksum_of_host(address);
      for (int i = 0; i < kBitsForEach; ++i) set.bits |= uint64_t{1} << ((hash *= kMixer) >> 58);
    }
    return set;
  }
  bool includes(const HostSet& other) const { return (other.bits & ~bits) == 0; }

  bool operator==(const HostSet&) const = default;
  static void fields(auto& self, auto& codec) { codec(self.bits); }
};

}  // namespace taketurns
