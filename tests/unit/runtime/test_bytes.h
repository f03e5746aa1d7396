#pragma once

#include <algorithm>
#include <random>
#include <span>
#include <string_view>
#include <vector>

#include "taketurns/address.h"

namespace taketurns {

using ByteVector = std::vector<std::byte>;

inline Address loopback(uint16_t port = 0) { return Address::ipv4(0x7f00'0001, port); }

inline ByteVector random_bytes(size_t size, uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  ByteVector bytes(size);
  std::generate(bytes.begin(), bytes.end(), [&] { return static_cast<std::byte>(random()); });
  return bytes;
}

inline ByteVector to_vector(std::span<const std::byte> bytes) { return {bytes.begin(), bytes.end()}; }
inline ByteVector to_vector(std::string_view text) { return to_vector(std::as_bytes(std::span(text))); }

}  // namespace taketurns
