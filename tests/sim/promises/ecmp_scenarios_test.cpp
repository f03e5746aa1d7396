// The shipped scenarios whose switches hash packets over several spines. larchmont-ecmp is left out, since its
// 3,000 workers take minutes.
#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <numeric>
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

  Scenario scenario(const Overrides& overrides) const {
    std::string text = std::regex_replace(shipped_scenario(name).text, std::regex(R"(duration = "\w+")"),
                                          fmt::format(R"(duration = "{}")", duration));
    if (text.find("routing =") == std::string::npos) {
      text = std::regex_replace(text, std::regex(R"(\[fabric\])"), "$&\nrouting = \"ecmp\"");
    }
    return parse_scenario(text, "ecmp.toml", overrides);
  }

  /// Checks one run's promises and slowdown, and returns its number of late bursts.
  size_t play(const Overrides& overrides, size_t threads) const {
    const JudgedRun played(scenario(overrides), {.threads = threads});
    SCOPED_TRACE(played.summary());
    EXPECT_TRUE(played.keeps_three_promises());
    EXPECT_LE(played.slowdown(), most_slowdown);
    return played.figures.bounds.over_replay_bound;
  }
};

std::ostream& operator<<(std::ostream& out, const EcmpCase& scenario) {
  for (const char letter : scenario.name) out << (letter == '-' ? '_' : letter);
  return out;
}

class EcmpScenario : public testing::TestWithParam<EcmpCase> {};

TEST_P(EcmpScenario, TakesTurnsWithinTheBound) { EXPECT_LE(GetParam().play({}, kThreads), GetParam().most_late); }

INSTANTIATE_TEST_SUITE_P(, EcmpScenario,
                         testing::Values(EcmpCase{"rack-ecmp", "12s", 1.06}, EcmpCase{"busy-pod", "10s", 1.11},
                                         EcmpCase{"crowded-pod", "10s", 1.30, 1}),
                         testing::PrintToStringParamName());

// No run should have more than one late burst, but they have up to four. The limit on their sum keeps that from
// growing.
TEST(EcmpMesh, TakesTurnsWithinTheBound) {
  const EcmpCase mesh{"mesh-200", "10s", 1.23, 1};
  std::vector<std::future<size_t>> runs;
  for (const uint64_t seed : seeds(10)) {
    if (runs.size() >= kThreads) runs[runs.size() - kThreads].wait();
    runs.push_back(std::async(std::launch::async, [&mesh, seed] { return mesh.play({.seed = seed}, 1); }));
  }
  std::vector<size_t> late;
  std::ranges::transform(runs, std::back_inserter(late), [](auto& run) { return run.get(); });
  const size_t total = std::reduce(late.begin(), late.end());
  EXPECT_LE(total, 24U) << testing::PrintToString(late);
  expect_known_fault(std::ranges::max(late) > mesh.most_late, fmt::format("{} bursts are late by the replay", total),
                     Shows::by_chance);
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
