#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <span>
#include <type_traits>

#include "os/descriptor.h"

namespace taketurns {

/// Memory that stays shared with the processes forked after it was made.
template <typename Item>
class SharedArray : public std::span<Item> {
  static_assert(std::is_trivially_destructible_v<Item>);

 public:
  explicit SharedArray(size_t count) : std::span<Item>(map(count), count) {
    std::uninitialized_value_construct(this->begin(), this->end());
  }
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { ::munmap(this->data(), length_of(this->size())); }

 private:
  static size_t length_of(size_t count) { return std::max<size_t>(count, 1) * sizeof(Item); }

  static Item* map(size_t count) {
    constexpr int kFlags = MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE;  // Items may leave most of their pages unused.
    void* memory = ::mmap(nullptr, length_of(count), PROT_READ | PROT_WRITE, kFlags, -1, 0);
    if (memory == MAP_FAILED) throw errno_error("cannot map shared memory");
    return static_cast<Item*>(memory);
  }
};

}  // namespace taketurns
