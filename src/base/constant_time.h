#pragma once

#include <cstddef>
#include <span>

namespace taketurns {

/// Compares tags and cookies. An early return would tell a forger how many bytes are right.
inline bool equal_in_constant_time(std::span<const std::byte, 16> a, std::span<const std::byte, 16> b) {
  std::byte difference{};
  for (size_t i = 0; i < a.size(); ++i) difference |= a[i] ^ b[i];
  return difference == std::byte{};
}

}  // namespace taketurns
