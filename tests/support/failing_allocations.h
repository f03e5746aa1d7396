// Replaces operator new, so a program may include this in only one of its files.
#pragma once

#include <atomic>
#include <cstdlib>
#include <new>

namespace taketurns {

inline std::atomic<int64_t> allocations_left = -1;  ///< Before one fails. Negative if none is to.
inline std::atomic<bool> allocations_keep_failing = false;
inline thread_local bool is_test_thread = false;  ///< Its allocations never fail.

inline bool allocation_fails() {
  if (is_test_thread) return false;
  return (allocations_keep_failing && allocations_left == 0) || allocations_left-- == 0;
}

}  // namespace taketurns

// NOLINTBEGIN(misc-definitions-in-headers)
[[gnu::noinline]] void* operator new(size_t size) {
  if (taketurns::allocation_fails()) throw std::bad_alloc();
  if (void* memory = std::malloc(size)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void* operator new(size_t size, const std::nothrow_t&) noexcept { return std::malloc(size); }
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t) noexcept { std::free(memory); }
// NOLINTEND(misc-definitions-in-headers)
