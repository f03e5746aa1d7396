#pragma once

#include <cstddef>
#include <span>

namespace taketurns {

inline constexpr size_t kCacheLine = 64;

/// Starts to fetch memory that is not in this core's cache, so that the misses overlap.
inline void prefetch(std::span<const std::byte> bytes) {
  for (size_t at = 0; at < bytes.size(); at += kCacheLine) __builtin_prefetch(&bytes[at]);
  asm volatile("");  // GCC drops a call to a function that only prefetches.
}

/// Starts to take back memory that another core has read. Otherwise each store to it waits for that core in turn.
inline void prefetch_to_write(std::span<const std::byte> bytes) {
  for (size_t at = 0; at < bytes.size(); at += kCacheLine) {
#ifdef __x86_64__
    asm volatile("prefetchw %0" : : "m"(bytes[at]));  // The built-in gives this only with a flag for newer processors.
#else
    __builtin_prefetch(&bytes[at], 1);
    asm volatile("");
#endif
  }
}

}  // namespace taketurns
