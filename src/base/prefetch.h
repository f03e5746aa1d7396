#pragma once

#include <cstddef>
#include <span>

namespace taketurns {

inline constexpr size_t kCacheLine = 64;

/// Starts to fetch memory that another core has written, so that the misses overlap.
inline void prefetch(std::span<const std::byte> bytes) {
  for (size_t at = 0; at < bytes.size(); at += kCacheLine) __builtin_prefetch(&bytes[at]);
}

}  // namespace taketurns
