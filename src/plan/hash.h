#pragma once

#include <bit>
#include <cstdint>

namespace taketurns::collective {

/// Mixes whole numbers into a hash by which ranks compare their calls. It is the same on every machine.
template <class... Numbers>
constexpr uint64_t extend_hash(uint64_t hash, Numbers... numbers) {
  constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  ((hash = std::rotl(hash ^ static_cast<uint64_t>(numbers), 29) * kGoldenRatio + kGoldenRatio), ...);
  return hash;
}

}  // namespace taketurns::collective
