#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace taketurns {

/// Copies payload into a ring, with ordinary or with non-temporal stores. Ordinary ones are best if the reader's core
/// shares a cache with the writer's. If it does not, each must first take its line back from the reader's cache, which
/// is slower than going through memory. A virtual machine hides which is the case, so this times both now and then.
class RingCopier {
 public:
  void copy(std::span<const std::byte> from, std::byte* to);

 private:
  /// Copies half each way, and counts a vote for the faster.
  void compare(std::span<const std::byte> from, std::byte* to);

  uint32_t large_copies_ = 0;
  int votes_for_streaming_ = 0;
};

}  // namespace taketurns
