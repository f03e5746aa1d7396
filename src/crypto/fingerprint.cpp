#include "crypto/fingerprint.h"

#include <array>
#include <bit>
#include <cstring>

#include "durable/digest.h"

namespace taketurns {
namespace {

using Wide = __uint128_t;

// These three were drawn at random, and saved cursors depend on them.
constexpr uint64_t kPrime = 0xe'b3b5'd686'fa23;
constexpr uint64_t kOffset = 0xe'148f'e141'd15d;  // With this, zeros at the stream's start count too.
constexpr uint64_t kScale = 0xa'dfff'9ee0'e79d;   // With this, a fingerprint's own complement does not cancel it.
static_assert(kPrime < kFingerprintLimit);

constexpr uint64_t multiply(uint64_t a, uint64_t b) { return static_cast<Wide>(a) * b % kPrime; }

constexpr uint64_t inverse(uint64_t base) {
  uint64_t power = 1;
  for (uint64_t exponent = kPrime - 2; exponent > 0; exponent >>= 1, base = multiply(base, base)) {
    if (exponent % 2 == 1) power = multiply(power, base);
  }
  return power;
}

constexpr uint64_t kWordBase = (Wide{1} << 64) % kPrime;

/// Divides by 2^64 modulo the prime (Montgomery's reduction). The result is below value / 2^64 + kPrime.
constexpr uint64_t reduce(Wide value) {
  constexpr uint64_t kNegatedInverse = 0x7b1a'4254'80a9'7a75;
  static_assert(kNegatedInverse * kPrime + 1 == 0);
  return (value + static_cast<Wide>(static_cast<uint64_t>(value) * kNegatedInverse) * kPrime) >> 64;
}

constexpr uint64_t reduced_product(uint64_t a, uint64_t b) { return reduce(static_cast<Wide>(a) * b); }

// The products of so many words with their weights add up to less than 2^126.
constexpr size_t kBlockWords = 512;
/// The last word of a block has the weight 1, and each earlier one is divided by 2^64 once more.
constexpr auto kWeights = [] {
  std::array<uint64_t, kBlockWords> weights{};
  weights.back() = 1;
  for (size_t word = kBlockWords - 1; word > 0; --word) weights[word - 1] = reduce(weights[word]);
  return weights;
}();

/// A reduced product with entry n divides by 256 to the power of 2^n.
constexpr auto kShifts = [] {
  std::array<uint64_t, 64> shifts{multiply(inverse(256), kWordBase)};
  for (size_t bit = 1; bit < shifts.size(); ++bit) shifts[bit] = reduced_product(shifts[bit - 1], shifts[bit - 1]);
  return shifts;
}();

uint64_t word_of(ByteSpan bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes.data(), bytes.size());
  return word;
}

// No product waits for another, unlike in a long division. Two sums let the additions overlap too.
uint64_t append_words(uint64_t sum, const std::byte* bytes, size_t count) {
  const uint64_t* const weights = &kWeights[kBlockWords - count];
  const auto term = [&](size_t word) { return static_cast<Wide>(word_of({bytes + 8 * word, 8})) * weights[word]; };
  Wide even = static_cast<Wide>(sum) * weights[0];
  Wide odd = count % 2 == 1 ? term(count - 1) : 0;
#pragma GCC unroll 4
  for (size_t pair = 0; pair < count / 2; ++pair) {
    even += term(2 * pair);
    odd += term(2 * pair + 1);
  }
  return reduce(even + odd);
}

}  // namespace

// The bytes are added as a little-endian number, times kScale, and the sum is divided by 256 for each of them. That
// gives later bytes the higher places, without knowing how many came before.
uint64_t extend_fingerprint(uint64_t fingerprint, ByteSpan bytes) {
  constexpr uint64_t kScaleDown = multiply(inverse(kScale), kWordBase);
  constexpr uint64_t kScaleUp = multiply(kScale, kWordBase);
  if (bytes.empty()) return fingerprint;
  uint64_t sum = reduced_product(fingerprint % kPrime + kOffset, kScaleDown);
  while (const size_t words = std::min(bytes.size() / 8, kBlockWords)) {
    sum = append_words(sum, bytes.data(), words);
    bytes = bytes.subspan(8 * words);
  }
  if (!bytes.empty()) sum = reduce(static_cast<Wide>(sum + word_of(bytes)) << (64 - 8 * bytes.size()));
  return (reduced_product(sum, kScaleUp) + kPrime - kOffset) % kPrime;
}

uint64_t join_fingerprints(uint64_t first, uint64_t second, uint64_t second_length) {
  if (second_length == 0) return first;
  for (; second_length > 0; second_length &= second_length - 1) {
    first = reduced_product(first, kShifts[std::countr_zero(second_length)]);
  }
  return (first + second) % kPrime;
}

}  // namespace taketurns
