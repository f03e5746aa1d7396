// Bundles on their way from one process to another, in memory that both have mapped.
//
// There is one writer and one reader, and no lock. Each makes its work visible by a single store, so either may be
// stopped or killed at any instruction, and the other, or its own successor, carries on.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>

#include "platform/platform.h"

namespace taketurns {

class BundleRing {
 public:
  /// Sized for a reader that falls behind. One that keeps up touches only the first few pages.
  static constexpr size_t kCapacity = 8 << 20;

  /// Leaves the pages untouched.
  BundleRing() {}

  /// Returns false if the ring is full. `bundle` is not empty.
  bool push(ByteSpan bundle) {
    uint64_t head = head_.load(std::memory_order_relaxed);
    uint64_t tail = tail_.load(std::memory_order_acquire);
    if (tail >= head) {  // Going back to the start keeps the ring in the cache.
      head = tail = next_lap(head);
      skipped_to_.store(head, std::memory_order_release);
    }
    tail = std::max(tail, skipped_to_.load(std::memory_order_relaxed));
    const size_t length = record_length(bundle.size());
    const uint64_t start = head % kCapacity + length > kCapacity ? next_lap(head) : head;
    if (start + length - tail > kCapacity) return false;
    if (start != head) write_size(head, kRestOfLapUnused);
    write_size(start, bundle.size());
    std::memcpy(&bytes_[start % kCapacity + sizeof(Size)], bundle.data(), bundle.size());
    head_.store(start + length);
    return true;
  }

  bool empty() const { return tail_.load(std::memory_order_relaxed) >= head_.load(); }

  /// Calls `take` with each bundle that waits, oldest first, and returns their number.
  size_t drain(const auto& take) {
    const uint64_t head = head_.load(std::memory_order_acquire);
    uint64_t tail = tail_.load(std::memory_order_relaxed);
    if (tail >= head) return 0;
    size_t count = 0;
    for (tail = std::max(tail, skipped_to_.load(std::memory_order_acquire)); tail < head; ++count) {
      if (read_size(tail) == kRestOfLapUnused) tail = next_lap(tail);
      const Size size = read_size(tail);
      take(ByteSpan(&bytes_[tail % kCapacity + sizeof size], size));
      tail += record_length(size);
    }
    tail_.store(tail, std::memory_order_release);
    return count;
  }

 private:
  using Size = uint64_t;
  static constexpr Size kRestOfLapUnused = 0;
  static constexpr size_t kLine = 64;

  static uint64_t round_up(uint64_t amount, uint64_t unit) { return (amount + unit - 1) / unit * unit; }
  static uint64_t next_lap(uint64_t position) { return round_up(position, kCapacity); }
  static size_t record_length(Size size) { return round_up(sizeof size + size, kLine); }

  void write_size(uint64_t position, Size size) { std::memcpy(&bytes_[position % kCapacity], &size, sizeof size); }
  Size read_size(uint64_t position) const {
    Size size = 0;
    std::memcpy(&size, &bytes_[position % kCapacity], sizeof size);
    return size;
  }

  // Positions count every lap, so they only rise.
  alignas(kLine) std::atomic<uint64_t> head_ = 0;
  std::atomic<uint64_t> skipped_to_ = 0;
  alignas(kLine) std::atomic<uint64_t> tail_ = 0;
  alignas(kLine) std::array<std::byte, kCapacity> bytes_;
};

}  // namespace taketurns
