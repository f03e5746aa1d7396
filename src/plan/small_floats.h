// The 16-bit floating-point formats, converted without branches so that loops over them can be vectorised.
#pragma once

#include <bit>
#include <cstdint>

namespace taketurns::collective {

struct Float16 {
  static constexpr uint32_t kBiasDifference = (127 - 15) << 23;

  static Float16 nearest(float value) {
    const auto all = std::bit_cast<uint32_t>(value);
    const auto size = static_cast<int32_t>(all & 0x7fff'ffff);
    const uint32_t normal = (size - kBiasDifference + 0xfff + ((size >> 13) & 1)) >> 13;
    // Floats just above 0.5 are spaced as subnormals are, so this addition does the rounding.
    const uint32_t subnormal = std::bit_cast<uint32_t>(std::bit_cast<float>(size) + 0.5F) & 0x7ff;
    const uint32_t finite = size < 0x3880'0000 ? subnormal : normal;
    const uint32_t beyond = size > 0x7f80'0000 ? 0x7e00 : 0x7c00;
    return {static_cast<uint16_t>(((all >> 16) & 0x8000) | (size >= 0x4780'0000 ? beyond : finite))};
  }

  float widened() const {
    const int32_t size = bits & 0x7fff;
    const uint32_t normal = (size << 13) + (size >= 0x7c00 ? 2 * kBiasDifference : kBiasDifference);
    const auto subnormal = std::bit_cast<uint32_t>(static_cast<float>(size) * 0x1p-24F);
    return std::bit_cast<float>(((bits & 0x8000U) << 16) | (size < 0x400 ? subnormal : normal));
  }

  uint16_t bits;
};

struct Bfloat16 {
  /// The upper half of the result is the nearest value. A NaN's lower half must be zero.
  static uint32_t rounded(float value) {
    const auto all = std::bit_cast<uint32_t>(value);
    return all + 0x7fff + ((all >> 16) & 1);
  }

  static Bfloat16 nearest(float value) {
    const bool is_nan = (std::bit_cast<uint32_t>(value) & 0x7fff'ffff) > 0x7f80'0000;
    return {static_cast<uint16_t>(is_nan ? 0x7fc0 : rounded(value) >> 16)};
  }

  float widened() const { return std::bit_cast<float>(uint32_t{bits} << 16); }

  uint16_t bits;
};

}  // namespace taketurns::collective
