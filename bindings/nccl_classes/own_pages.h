#pragma once

#include <sys/mman.h>

#include <memory>
#include <new>
#include <type_traits>

namespace taketurns::nccl::classes {

struct Unmap {
  void operator()(auto* object) const { munmap(object, sizeof *object); }
};

/// An object that shares its pages with nothing. A verbs plugin registers whole pages, lets the peer write to them, and
/// may keep them from forked children.
template <class Object>
using OwnPages = std::unique_ptr<Object, Unmap>;

template <class Object>
OwnPages<Object> make_in_own_pages() {
  static_assert(std::is_trivially_destructible_v<Object>);
  void* const pages = mmap(nullptr, sizeof(Object), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (pages == MAP_FAILED) throw std::bad_alloc();
  return OwnPages<Object>(new (pages) Object());
}

}  // namespace taketurns::nccl::classes
