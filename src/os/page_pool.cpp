#include "os/page_pool.h"

#include <sys/mman.h>

namespace taketurns {
namespace {

constexpr size_t kHugePage = 2 << 20;
constexpr size_t kMappingSize = PagePool::kMaxSize + kHugePage;
constexpr size_t kRequestsToGrow = 100;
constexpr Duration kCountingPeriod = std::chrono::milliseconds(10);

}  // namespace

std::byte* PagePool::take(Time now) {
  if (now - counting_since_ > kCountingPeriod) {
    counting_since_ = now;
    requests_ = 0;
  }
  if (++requests_ % kRequestsToGrow == 0 && size_ < kMaxSize) grow();
  return free_.empty() ? nullptr : free_.pop_front();
}

// The pages do not come from the heap, because the kernel may still read them after the pool is destroyed, and must not
// find other data there.
void PagePool::grow() {
  if (!mapping_) {
    void* mapped = mmap(nullptr, kMappingSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapped == MAP_FAILED) return;
    mapping_.reset(mapped);
    madvise(mapped, kMappingSize, MADV_HUGEPAGE);
  }
  void* start = mapping_.get();
  size_t room = kMappingSize;
  std::align(kHugePage, kMaxSize, start, room);
  for (const size_t end = size_ + kHugePage; size_ < end; size_ += kBufferSize) {
    free_.push_back(static_cast<std::byte*>(start) + size_);
  }
}

void PagePool::Unmap::operator()(void* mapping) const { munmap(mapping, kMappingSize); }

}  // namespace taketurns
