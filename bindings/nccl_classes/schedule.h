// The class of each slice of a stream. Both ends keep the same schedule.
#pragma once

#include <array>
#include <cassert>
#include <cstdint>
#include <optional>

#include "nccl/nccl_net.h"

namespace taketurns::nccl::classes {

/// The switches give the high class nine times the share of the low one. The values index a ByClass.
enum Class : uint8_t { high, low };
inline constexpr std::array kClasses{high, low};
template <class Value>
using ByClass = std::array<Value, kClasses.size()>;

/// Classes are fixed for a block of slices at a time. A set bit puts its slice in the low class.
using BlockClasses = uint64_t;
inline constexpr uint64_t kBlockSlices = 64;

/// The first block is all in the high class. Each later one is announced with the slice that lies kMaxRequests before
/// it. That slice has completed by the time that a caller may start the block, so nothing waits for an announcement.
class Schedule {
 public:
  bool knows_next() const { return next_ < known_blocks_ * kBlockSlices; }
  Class next_class() const { return is_next_announced_low() && next_ < head_end_.value_or(UINT64_MAX) ? low : high; }
  /// A run of low slices is only a prediction. As it begins, the sender says how many of them are still to be low.
  bool next_begins_head() const { return is_next_announced_low() && !head_end_; }
  void limit_head(uint64_t slices) { head_end_ = next_ + slices; }
  bool next_announces() const { return next_ % kBlockSlices == kBlockSlices - kMaxRequests; }
  /// Whether the block after that of the next slice is known.
  bool knows_following_block() const { return known_blocks_ > next_ / kBlockSlices + 1; }
  void advance() {
    if (!is_next_announced_low()) head_end_.reset();
    ++next_;
  }

  /// This is also the number of the block that add() takes.
  uint64_t known_blocks() const { return known_blocks_; }
  void add(BlockClasses classes) {
    assert(!knows_following_block());
    blocks_[known_blocks_++ % 2] = classes;
  }

 private:
  static_assert(kMaxRequests < kBlockSlices);

  bool is_next_announced_low() const {
    assert(knows_next());
    return (blocks_[next_ / kBlockSlices % 2] >> next_ % kBlockSlices & 1) != 0;
  }

  uint64_t next_ = 0;
  std::optional<uint64_t> head_end_;
  uint64_t known_blocks_ = 1;
  std::array<BlockClasses, 2> blocks_{};
};

}  // namespace taketurns::nccl::classes
