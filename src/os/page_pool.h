#pragma once

#include <memory>

#include "base/ring.h"
#include "taketurns/units.h"

namespace taketurns {

/// Page-aligned batch buffers for zero-copy sends. The pool grows only while buffers are requested at several Gbit/s,
/// since a machine may run thousands of slow endpoints.
class PagePool {
 public:
  static constexpr size_t kBufferSize = 64 << 10;
  /// Writing to memory that another processor still has in its cache is slow, so this is the size of a large cache.
  static constexpr size_t kMaxSize = 32 << 20;

  /// Null if none is free.
  std::byte* take(Time now);
  void give_back(std::byte* buffer) { free_.push_back(buffer); }

 private:
  struct Unmap {
    void operator()(void* mapping) const;
  };

  void grow();

  std::unique_ptr<void, Unmap> mapping_;
  size_t size_ = 0;
  Ring<std::byte*> free_;  // The buffer that has been unused longest is first.
  size_t requests_ = 0;
  Time counting_since_;
};

}  // namespace taketurns
