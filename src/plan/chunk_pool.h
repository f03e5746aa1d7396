#pragma once

#include <memory>
#include <vector>

namespace taketurns::collective {

/// Bulk data travels in messages of up to this size. A chunk is still in the cache when it is reduced, and is large
/// enough to make its bookkeeping cheap. It is just under four full batches.
inline constexpr size_t kChunkSize = 256'000;

/// Scratch buffers for chunks. Reusing them avoids page faults, and the most recently used
/// one is handed out first because it is the most likely to be in the cache.
class ChunkPool {
 public:
  using Buffer = std::shared_ptr<std::byte[]>;

  /// The buffer comes back when its last owner lets go, which must be on the transport's thread while the pool lasts.
  Buffer take(size_t size) {
    if (size <= kMaxUnpooledSize) return std::make_shared_for_overwrite<std::byte[]>(size);
    free_.reserve(kMaxFree);  // So that giving back cannot throw.
    if (free_.empty()) free_.push_back(std::make_unique_for_overwrite<std::byte[]>(kChunkSize));
    std::byte* const memory = free_.back().release();
    free_.pop_back();
    return {memory, [this](std::byte* used) {
              std::unique_ptr<std::byte[]> owned(used);
              if (free_.size() < kMaxFree) free_.push_back(std::move(owned));
            }};
  }

 private:
  static constexpr size_t kMaxFree = 128;
  static constexpr size_t kMaxUnpooledSize = kChunkSize / 8;  // The heap reuses these well enough.

  std::vector<std::unique_ptr<std::byte[]>> free_;
};

}  // namespace taketurns::collective
