// The shipped scenarios whose switches hash packets over several spines. larchmont-ecmp is left out, since its
// 3,000 workers take minutes.
#include <gtest/gtest.h>

#include <algorithm>
#include <regex>

#include "judged_run.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr size_t kThreads = 4;

struct Case {
  std::string_view name;
  std::string_view duration;  // Shorter than the file's, to keep the test quick.
  double most_slowdown;
  size_t most_late = 0;  // By the replay. The most crowded may have one late burst in 10,000.

  Scenario scenario() const {
    std::string text = std::regex_replace(shipped_scenario(name).text, std::regex(R"(duration = "\w+")"),
                                          fmt::format(R"(duration = "{}")", duration));
    if (text.find("routing =") == std::string::npos) {
      text = std::regex_replace(text, std::regex(R"(\[fabric\])"), "$&\nrouting = \"ecmp\"");
    }
    return parse_scenario(text, "ecmp.toml", {});
  }
};

std::ostream& operator<<(std::ostream& out, const Case& scenario) {
  for (const char letter : scenario.name) out << (letter == '-' ? '_' : letter);
  return out;
}

class EcmpScenario : public testing::TestWithParam<Case> {};

TEST_P(EcmpScenario, TakesTurnsWithinTheBound) {
  const JudgedRun played(GetParam().scenario(), {.threads = kThreads});
  SCOPED_TRACE(played.summary());
  for (const size_t promise : {0, 1, 2})
    EXPECT_EQ(played.verdicts.promises.at(promise).outcome, Verdict::Outcome::kept);
  EXPECT_LE(played.slowdown(), GetParam().most_slowdown);
  EXPECT_LE(played.figures.bounds.over_replay_bound, GetParam().most_late);
}

INSTANTIATE_TEST_SUITE_P(, EcmpScenario,
                         testing::Values(Case{"rack-ecmp", "12s", 1.06}, Case{"busy-pod", "10s", 1.11},
                                         Case{"crowded-pod", "10s", 1.30, 1}, Case{"mesh-200", "10s", 1.23, 1}),
                         testing::PrintToStringParamName());

TEST(SpineFailures, JobsKeepTakingTurnsThroughEachOutage) {
  const JudgedRun played(shipped_scenario("spine-failures"), {.threads = kThreads});
  SCOPED_TRACE(played.summary());
  for (const size_t promise : {0, 1, 2})
    EXPECT_EQ(played.verdicts.promises.at(promise).outcome, Verdict::Outcome::kept);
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
