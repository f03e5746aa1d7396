#include "crypto/fingerprint.h"

#include <gmp.h>

#include <cstring>

#include "durable/digest.h"

namespace taketurns {
namespace {

// These three were drawn at random, and saved cursors depend on them.
constexpr uint64_t kPrime = 0xe'b3b5'd686'fa23;
constexpr uint64_t kOffset = 0xe'148f'e141'd15d;  // With this, zeros at the stream's start count too.
constexpr uint64_t kScale = 0xa'dfff'9ee0'e79d;   // With this, a fingerprint's own complement does not cancel it.
constexpr uint64_t kInverseOf256 = 0x6'b822'1b0b'b052;

constexpr uint64_t multiply(uint64_t a, uint64_t b) { return static_cast<__uint128_t>(a) * b % kPrime; }
static_assert(multiply(kInverseOf256, 256) == 1);
static_assert(GMP_NUMB_BITS == 64 && kPrime < kFingerprintLimit);

// Appends `length` bytes, whose value as a little-endian number is `value`. Dividing by 256 for each byte gives later
// bytes the higher places, without knowing how many came before.
uint64_t append(uint64_t sum, uint64_t value, size_t length) {
  sum = (sum + multiply(value, kScale)) % kPrime;
  for (uint64_t factor = kInverseOf256; length > 0; length >>= 1, factor = multiply(factor, factor)) {
    if (length % 2 == 1) sum = multiply(sum, factor);
  }
  return sum;
}

uint64_t append_part_of_a_word(uint64_t sum, ByteSpan bytes) {
  if (bytes.empty()) return sum;
  uint64_t word = 0;
  std::memcpy(&word, bytes.data(), bytes.size());
  return append(sum, word, bytes.size());
}

}  // namespace

uint64_t extend_fingerprint(uint64_t fingerprint, ByteSpan bytes) {
  if (bytes.empty()) return fingerprint;
  const size_t unaligned = std::min(bytes.size(), -reinterpret_cast<uintptr_t>(bytes.data()) % sizeof(mp_limb_t));
  uint64_t sum = append_part_of_a_word(fingerprint % kPrime + kOffset, bytes.first(unaligned));
  bytes = bytes.subspan(unaligned);
  const size_t words = bytes.size() / sizeof(mp_limb_t);
  const uint64_t value = mpn_mod_1(reinterpret_cast<mp_srcptr>(bytes.data()), static_cast<mp_size_t>(words), kPrime);
  sum = append(sum, value, words * sizeof(mp_limb_t));
  sum = append_part_of_a_word(sum, bytes.subspan(words * sizeof(mp_limb_t)));
  return (sum + kPrime - kOffset) % kPrime;
}

}  // namespace taketurns
