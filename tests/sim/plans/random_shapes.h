// Placements of ranks on hosts, paths between them, and sizes of calls.
#pragma once

#include <gtest/gtest.h>

#include "base/random.h"
#include "plan/topology.h"

namespace taketurns::collective {

inline constexpr Location kShortPath{.round_trip_us = 1, .megabits_per_second = 100};
inline constexpr Location kUsualPath{.round_trip_us = 100, .megabits_per_second = 25'000};
inline constexpr Location kLongPath{.nic = 3, .round_trip_us = 50'000};
inline constexpr Location kFastPath{.round_trip_us = 2, .megabits_per_second = 100'000};
inline constexpr std::array kPaths{kShortPath, kUsualPath, kLongPath, kFastPath};

inline size_t log_uniform(Random& random, double least, double most) {
  return static_cast<size_t>(least * std::pow(most / least, random.uniform()));
}

inline std::vector<int> even_placement(int hosts, int per_host) {
  std::vector<int> placement;
  for (int host = 0; host < hosts; ++host) placement.insert(placement.end(), per_host, host);
  return placement;
}

inline std::vector<int> random_placement(Random& random) {
  const size_t hosts = log_uniform(random, 1, 40);
  const size_t most = log_uniform(random, 1, 1 + 40.0 / static_cast<double>(hosts));
  const bool is_even = random.chance(0.3);
  std::vector<int> placement;
  for (size_t host = 0; host < hosts; ++host)
    placement.insert(placement.end(), is_even ? most : 1 + random.below(most), static_cast<int>(host));
  if (random.chance(0.5)) return placement;
  for (size_t rank = 1; rank < placement.size(); ++rank) std::swap(placement[rank], placement[random.below(rank + 1)]);
  return placement;
}

inline size_t random_size(Random& random) { return log_uniform(random, random.chance(0.3) ? 1 : 100e3, 8e6); }

/// `--gtest_random_seed` with `--gtest_shuffle` moves the seeds on.
inline void for_seeds(uint64_t count, const std::function<void(Random&)>& test) {
  const uint64_t first = GTEST_FLAG_GET(shuffle) ? count * testing::UnitTest::GetInstance()->random_seed() : 0;
  for (uint64_t seed = first; seed < first + count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random = Random(seed).branch(testing::UnitTest::GetInstance()->current_test_info()->name());
    test(random);
  }
}

}  // namespace taketurns::collective
