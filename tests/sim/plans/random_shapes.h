// Placements of ranks on hosts, paths between them, and sizes of calls.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "plan/topology.h"

namespace taketurns::collective {

inline constexpr Location kShortPath{.round_trip_us = 1, .megabits_per_second = 100};
inline constexpr Location kUsualPath{.round_trip_us = 100, .megabits_per_second = 25'000};
inline constexpr Location kLongPath{.nic = 3, .round_trip_us = 50'000};
inline constexpr Location kFastPath{.round_trip_us = 2, .megabits_per_second = 100'000};
inline constexpr Location kSlowPath{.round_trip_us = 600, .megabits_per_second = 50};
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

/// A placement numbers the hosts of each site from a multiple of this.
inline constexpr int kHostsOfSite = 1000;
inline int site_of_host(int host) { return host / kHostsOfSite; }

/// Each site has so many hosts, and the ranks go round the sites.
inline std::vector<int> alternating_placement(const std::vector<int>& hosts_by_site, int per_host = 1) {
  std::vector<int> placement;
  for (int host = 0; host < std::ranges::max(hosts_by_site) * per_host; ++host) {
    for (int site = 0; site < std::ssize(hosts_by_site); ++site) {
      if (host / per_host < hosts_by_site[site]) placement.push_back(site * kHostsOfSite + host / per_host);
    }
  }
  return placement;
}

/// Mostly a few sites, and often of very unequal sizes.
inline std::vector<int> at_random_sites(std::vector<int> placement, Random random) {
  const auto sites = static_cast<double>(log_uniform(random, 2, random.chance(0.2) ? 40 : 6));
  const double skew = 1 + 2 * random.uniform();
  for (int& host : placement)
    host += kHostsOfSite * static_cast<int>(sites * std::pow(random.branch("site", host).uniform(), skew));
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

/// Plays each random placement in one site, and then in several.
inline void for_placements(uint64_t count, const std::function<void(const std::vector<int>&, Random&)>& test) {
  for_seeds(count, [&](Random& random) {
    const std::vector<int> placement = random_placement(random);
    test(placement, random);
    SCOPED_TRACE("with sites");
    test(at_random_sites(placement, random.branch("sites")), random);
  });
}

}  // namespace taketurns::collective
