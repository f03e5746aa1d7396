#include "shared_memory/ring_copier.h"

#include <algorithm>
#include <chrono>

#include "base/streaming_copy.h"

namespace taketurns {
namespace {

// A smaller record is too quick to time, and its reader is probably waiting for it.
constexpr size_t kLargeCopy = 32 << 10;
constexpr uint32_t kCopiesPerComparison = 15;
// A few votes outweigh one interrupted copy, and this many are reversed within a few megabytes if a thread migrates.
constexpr int kMaxVotes = 4;

void ordinary_copy(std::span<const std::byte> from, std::byte* to) { std::copy_n(from.data(), from.size(), to); }

}  // namespace

void RingCopier::copy(std::span<const std::byte> from, std::byte* to) {
  if (from.size() < kLargeCopy) return ordinary_copy(from, to);
  if (++large_copies_ % kCopiesPerComparison == 0) return compare(from, to);
  votes_for_streaming_ > 0 ? streaming_copy(from, to) : ordinary_copy(from, to);
}

void RingCopier::compare(std::span<const std::byte> from, std::byte* to) {
  const size_t half = from.size() / 128 * 64;
  const auto time = [&](auto copy) {
    const auto start = std::chrono::steady_clock::now();
    copy(from.first(half), to);
    from = from.subspan(half);
    to += half;
    return std::chrono::steady_clock::now() - start;
  };
  const auto streaming = time(streaming_copy);
  const auto ordinary = time(ordinary_copy);
  ordinary_copy(from, to);
  // Streaming must win by a margin, since it leaves the reader to fetch from memory.
  votes_for_streaming_ =
      std::clamp(votes_for_streaming_ + (streaming * 8 < ordinary * 7 ? 1 : -1), -kMaxVotes, kMaxVotes);
}

}  // namespace taketurns
