// The shipped scenarios whose switches hash packets over several spines. larchmont-ecmp is left out, since its
// 3,000 workers take minutes.
#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <regex>

#include "judged_run.h"
#include "seeds.h"
#include "support/known_fault.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr size_t kThreads = 4;

struct EcmpCase {
  std::string_view name;
  std::string_view duration;  // Shorter than the file's, to keep the test quick.
  double most_slowdown;
  size_t most_late = 0;  // By the replay, in each run.
  // Runs that miss that, or the bound, are an expected failure. These limits on the sums of all keep it from growing.
  size_t most_late_in_all = 0;
  size_t most_over_bound_in_all = 0;

  Scenario scenario(const Overrides& overrides) const {
    std::string text = std::regex_replace(shipped_scenario(name).text, std::regex(R"(duration = "\w+")"),
                                          fmt::format(R"(duration = "{}")", duration));
    if (text.find("routing =") == std::string::npos) {
      text = std::regex_replace(text, std::regex(R"(\[fabric\])"), "$&\nrouting = \"ecmp\"");
    }
    return parse_scenario(text, "ecmp.toml", overrides);
  }

  struct Outcome {
    double slowdown;
    size_t late;
    size_t over_bound;
  };

  Outcome play(uint64_t seed) const {
    const JudgedRun played(scenario({.seed = seed}));
    const auto& bounds = played.figures.bounds;
    EXPECT_TRUE(played.keeps_two_promises()) << played.summary();
    EXPECT_TRUE(played.keeps_three_promises() || bounds.over_equal_share_bound > 0) << played.summary();
    if (most_over_bound_in_all == 0) {
      EXPECT_LE(played.slowdown(), most_slowdown) << played.summary();
    }
    return {played.slowdown(), bounds.over_replay_bound, bounds.over_equal_share_bound};
  }

  /// Checks the limits, and says what the runs have missed.
  std::string misses(size_t seed_count) const {
    std::vector<std::future<Outcome>> runs;
    for (const uint64_t seed : seeds(seed_count)) {
      if (runs.size() >= kThreads) runs[runs.size() - kThreads].wait();
      runs.push_back(std::async(std::launch::async, [this, seed] { return play(seed); }));
    }
    Outcome sum{};
    bool has_missed = false;
    for (std::future<Outcome>& run : runs) {
      const Outcome each = run.get();
      sum = {sum.slowdown + each.slowdown, sum.late + each.late, sum.over_bound + each.over_bound};
      has_missed |= each.late > most_late || each.over_bound > 0;
    }
    EXPECT_LE(sum.slowdown / static_cast<double>(seed_count), most_slowdown);
    EXPECT_LE(sum.late, most_late_in_all);
    EXPECT_LE(sum.over_bound, most_over_bound_in_all);
    return has_missed ? fmt::format("{} bursts are late by the replay, and {} over the bound", sum.late, sum.over_bound)
                      : "";
  }
};

std::ostream& operator<<(std::ostream& out, const EcmpCase& scenario) {
  for (const char letter : scenario.name) out << (letter == '-' ? '_' : letter);
  return out;
}

class EcmpScenario : public testing::TestWithParam<EcmpCase> {};

TEST_P(EcmpScenario, TakesTurnsWithinTheBound) {
  const std::string misses = GetParam().misses(6);
  expect_known_fault(!misses.empty(), misses, Shows::by_chance);
}

// Other seeds can miss these limits, so a harmless change of timing may too.
TEST_P(EcmpScenario, KeepsEveryLimitOnItsOwnSeed) {
  const JudgedRun played(GetParam().scenario({}), {.threads = kThreads});
  SCOPED_TRACE(played.summary());
  EXPECT_TRUE(played.keeps_three_promises());
  EXPECT_LE(played.slowdown(), GetParam().most_slowdown);
  EXPECT_LE(played.figures.bounds.over_replay_bound, GetParam().most_late);
}

INSTANTIATE_TEST_SUITE_P(, EcmpScenario,
                         testing::Values(EcmpCase{"rack-ecmp", "12s", 1.06},
                                         EcmpCase{"busy-pod", "10s", 1.11, 0, 18, 2},
                                         EcmpCase{"crowded-pod", "10s", 1.30, 1, 14, 14}),
                         testing::PrintToStringParamName());

TEST(EcmpMesh, TakesTurnsWithinTheBound) {
  const std::string misses = EcmpCase{"mesh-200", "10s", 1.23, 1, 24}.misses(10);
  expect_known_fault(!misses.empty(), misses, Shows::by_chance);
}

TEST(SpineFailures, JobsKeepTakingTurnsThroughEachOutage) {
  const JudgedRun played(shipped_scenario("spine-failures"), {.threads = kThreads});
  SCOPED_TRACE(played.summary());
  EXPECT_TRUE(played.keeps_three_promises());
  for (const Burst& burst : played.run.bursts) {
    if (burst.iteration >= kWarmUpIterations) {
      EXPECT_LE(to_seconds(burst.end - burst.compute_start), 0.4) << "at " << to_seconds(burst.start);
    }
  }
  for (const Duration outage : {6s, 14s, 22s}) {
    Record during;
    std::ranges::copy_if(played.run.bursts, std::back_inserter(during),
                         [&](const Burst& burst) { return burst.end > outage && burst.start < outage + 4s; });
    ASSERT_GT(during.size(), 100U);
    EXPECT_LE(slowdown_of(played.run.scenario.jobs[0], during), 1.10) << "from " << to_seconds(outage);
  }
}

}  // namespace
}  // namespace taketurns
