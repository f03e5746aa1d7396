#include "base/flagged_lines.h"

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace taketurns {
namespace {

// x86 and Arm both store the aligned words of a vector whole. memcpy() promises neither that nor any order.
using Word [[gnu::aligned(1), gnu::may_alias]] = uint64_t;
using TwoWords [[gnu::vector_size(16), gnu::aligned(1), gnu::may_alias]] = uint64_t;

constexpr size_t kFlagOffset = kFlaggedLine - sizeof(Word);
// So many bytes share a barrier, and are still in the first cache when their flags are stored.
constexpr size_t kStep = 16 * kFlaggedLine;

/// Orders earlier stores before later ones, as a device sees them. C++'s fences on Arm do so only for processors.
void store_barrier() {
#ifdef __aarch64__
  asm volatile("dmb oshst" ::: "memory");
#elif defined(__x86_64__)
  std::atomic_signal_fence(std::memory_order_release);
#else
  std::atomic_thread_fence(std::memory_order_seq_cst);
#endif
}

}  // namespace

// The race with the reader is intended.
[[gnu::no_sanitize("thread")]] void publish_lines(std::span<const std::byte> from, std::byte* to) {
  const std::byte* const source = from.data();
  const size_t in_lines = whole_lines(from.size());
  for (size_t begin = 0; begin < in_lines; begin += kStep) {
    const size_t end = std::min(begin + kStep, in_lines);
    for (size_t line = begin; line < end; line += kFlaggedLine) {
      size_t at = line;
#pragma GCC unroll 7
      for (size_t pair = 0; pair < kFlagOffset / sizeof(TwoWords); ++pair, at += sizeof(TwoWords))
        *reinterpret_cast<volatile TwoWords*>(to + at) = *reinterpret_cast<const TwoWords*>(source + at);
      *reinterpret_cast<volatile Word*>(to + at) = *reinterpret_cast<const Word*>(source + at);
    }
    store_barrier();
    for (size_t at = begin + kFlagOffset; at < end; at += kFlaggedLine)
      *reinterpret_cast<volatile Word*>(to + at) = *reinterpret_cast<const Word*>(source + at);
  }
  size_t at = in_lines;
  for (; at + sizeof(Word) <= from.size(); at += sizeof(Word))
    *reinterpret_cast<volatile Word*>(to + at) = *reinterpret_cast<const Word*>(source + at);
  std::copy(source + at, source + from.size(), to + at);
  store_barrier();
}

}  // namespace taketurns
