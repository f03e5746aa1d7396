#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <memory>

namespace taketurns {

/// Allocates memory that is about to be filled, in huge pages. Faulting it in by small pages takes longer than sending
/// it.
inline std::unique_ptr<std::byte[]> fresh_memory(size_t size) {
  constexpr size_t kHugePage = 2 << 20;
  auto memory = std::make_unique_for_overwrite<std::byte[]>(size);
  void* start = memory.get();
  if (size_t room = size; std::align(kHugePage, kHugePage, start, room))
    madvise(start, room / kHugePage * kHugePage, MADV_HUGEPAGE);
  return memory;
}

}  // namespace taketurns
