#include "base/streaming_copy.h"

#include <algorithm>
#include <cstdint>

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace taketurns {
namespace {

#ifdef __x86_64__
constexpr size_t kCacheLine = 64;

// NOLINTBEGIN(portability-simd-intrinsics): standard C++ has no such store.
[[gnu::target("avx2")]] void stream_lines(const std::byte* from, std::byte* to, size_t lines) {
  const auto* source = reinterpret_cast<const __m256i_u*>(from);
  auto* target = reinterpret_cast<__m256i*>(to);
  for (; lines > 0; --lines, source += 2, target += 2) {
    const __m256i low = _mm256_loadu_si256(source);
    const __m256i high = _mm256_loadu_si256(source + 1);
    _mm256_stream_si256(target, low);
    _mm256_stream_si256(target + 1, high);
  }
  _mm_sfence();
}
// NOLINTEND(portability-simd-intrinsics)
#endif

}  // namespace

void streaming_copy(std::span<const std::byte> from, std::byte* to) {
#ifdef __x86_64__
  constexpr size_t kMinSize = 4096;  // A shorter copy would not repay the fence.
  if (from.size() >= kMinSize && __builtin_cpu_supports("avx2")) {
    const size_t head = -reinterpret_cast<uintptr_t>(to) % kCacheLine;
    const size_t lines = (from.size() - head) / kCacheLine;
    std::copy_n(from.data(), head, to);
    stream_lines(from.data() + head, to + head, lines);
    to += head + lines * kCacheLine;
    from = from.subspan(head + lines * kCacheLine);
  }
#endif
  std::copy_n(from.data(), from.size(), to);
}

}  // namespace taketurns
