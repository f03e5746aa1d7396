#pragma once

#include <memory>
#include <vector>

namespace taketurns::collective {

/// Bulk data travels in messages of this size. A chunk is still in the cache when it is reduced, and is large enough to
/// make its bookkeeping cheap. It is just under four full batches.
inline constexpr size_t kChunkSize = 256'000;

/// Staging buffers for chunks that are about to be reduced. Reusing them avoids page faults, and the most recently used
/// one is handed out first because it is the most likely to be in the cache.
class ChunkPool {
 public:
  using Buffer = std::shared_ptr<std::byte[]>;

  Buffer take() {
    if (free_.empty()) return std::make_shared_for_overwrite<std::byte[]>(kChunkSize);
    Buffer buffer = std::move(free_.back());
    free_.pop_back();
    return buffer;
  }

  void give_back(Buffer buffer) {
    if (free_.size() < kMaxFree) free_.push_back(std::move(buffer));
  }

 private:
  static constexpr size_t kMaxFree = 64;

  std::vector<Buffer> free_;
};

}  // namespace taketurns::collective
