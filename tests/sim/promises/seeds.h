#pragma once

#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <string>
#include <vector>

namespace taketurns {

/// Seeds from 1 up. Set TAKETURNS_FIRST_SEED to check that a test does not rest on those.
inline std::vector<uint64_t> seeds(size_t count = 20) {
  const char* first = std::getenv("TAKETURNS_FIRST_SEED");
  std::vector<uint64_t> all(count);
  std::iota(all.begin(), all.end(), first == nullptr ? 1 : std::stoull(first));
  return all;
}

/// The 80 seeds after the usual ones. On 20 alone, the count of a rare miss varies by as much as its limit leaves.
inline std::vector<uint64_t> further_seeds() {
  const std::vector<uint64_t> all = seeds(100);
  return {all.begin() + std::ssize(seeds()), all.end()};
}

}  // namespace taketurns
