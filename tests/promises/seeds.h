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

}  // namespace taketurns
