// Stands in for the bytes of a BasicPaperGroup, so that a call of any size costs no memory.
#pragma once

#include <gtest/gtest.h>

#include <bitset>
#include <map>

#include "plan/reduce_kernel.h"

namespace taketurns::collective {

/// It knows of each byte whose inputs it was made of, and from which position in them. Each combination must join
/// different ranks' data at one position, and state their numbers truly, so a plan that passes suits every reduction.
class Symbols {
 public:
  using Ranks = std::bitset<256>;
  struct Run {
    bool operator==(const Run&) const = default;

    size_t size;
    size_t position;  // Of its first byte.
    Ranks ranks;
  };
  using Buffer = std::vector<Run>;

  static size_t size(const Buffer& buffer) {
    size_t size = 0;
    for (const Run& run : buffer) size += run.size;
    return size;
  }

  static Buffer part(const Buffer& buffer, size_t offset, size_t size) {
    Buffer part;
    for (const Run& run : buffer) {
      const size_t skipped = std::min(offset, run.size);
      const size_t taken = std::min(size, run.size - skipped);
      add(part, {taken, run.position + skipped, run.ranks});
      offset -= skipped;
      size -= taken;
    }
    if (size > 0) throw std::out_of_range("a step reads beyond a buffer");
    return part;
  }

  Buffer read(const std::byte* from, size_t bytes) {
    Buffer buffer;
    const auto end = cut_at(from + bytes);
    for (auto run = cut_at(from); run != end; ++run) add(buffer, run->second);
    if (size(buffer) != bytes) throw std::out_of_range("a step reads memory that nothing has written");
    return buffer;
  }

  void write(const std::byte* to, const Buffer& buffer) {
    const auto end = cut_at(to + size(buffer));
    memory_.erase(cut_at(to), end);
    for (const Run& run : buffer) memory_.emplace(std::exchange(to, to + run.size), run);
  }

  Buffer combine(ReduceKernel /*kernel*/, const Buffer& left, const Buffer& right, Operands operands) const {
    Buffer sum;
    size_t offset = 0;
    for (const Run& run : right) {
      size_t position = run.position;
      for (const Run& other : part(left, std::exchange(offset, offset + run.size), run.size)) {
        EXPECT_EQ(other.position, std::exchange(position, position + other.size));
        EXPECT_TRUE(other.position % element_size == 0 && other.size % element_size == 0);
        EXPECT_TRUE((other.ranks & run.ranks).none());
        EXPECT_EQ(operands.left_ranks, other.ranks.count());
        EXPECT_EQ(operands.right_ranks, run.ranks.count());
        EXPECT_EQ(operands.completes, (other.ranks | run.ranks) == everyone);
        add(sum, {other.size, other.position, other.ranks | run.ranks});
      }
    }
    return sum;
  }

  Ranks everyone;
  size_t element_size = 1;

 private:
  using Memory = std::map<const std::byte*, Run>;

  static void add(Buffer& buffer, const Run& run) {
    if (!buffer.empty() && buffer.back().ranks == run.ranks &&
        buffer.back().position + buffer.back().size == run.position) {
      buffer.back().size += run.size;
    } else if (run.size > 0) {
      buffer.push_back(run);
    }
  }

  /// Splits the run that spans this address, and returns the first run from there on.
  Memory::iterator cut_at(const std::byte* address) {
    const auto next = memory_.lower_bound(address);
    if (next == memory_.begin()) return next;
    auto& [start, run] = *std::prev(next);
    const size_t head = reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(start);
    if (head >= run.size) return next;
    return memory_.emplace(address, Run{std::exchange(run.size, head) - head, run.position + head, run.ranks}).first;
  }

  Memory memory_;
};

}  // namespace taketurns::collective
