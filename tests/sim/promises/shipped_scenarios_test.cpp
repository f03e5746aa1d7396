// All four promises, in the simulator, on the smaller of the shipped scenarios.
#include <gmock/gmock.h>

#include "judged_run.h"
#include "seeds.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

struct ShippedCase {
  std::string_view name;
  double most_slowdown;
  bool is_saturated = false;  // The link never idles under either policy, so no schedule could gain.
};

std::ostream& operator<<(std::ostream& out, const ShippedCase& scenario) {
  for (const char letter : scenario.name) out << (letter == '-' ? '_' : letter);
  return out;
}

class ShippedScenario : public testing::TestWithParam<ShippedCase> {};

TEST_P(ShippedScenario, KeepsAllFourPromises) {
  const JudgedRun fair(shipped_scenario(GetParam().name, {.policy = LabPolicy::fair}));
  EXPECT_TRUE(fair.verdicts.delivery_kept()) << fair.summary();

  const JudgedRun ours(shipped_scenario(GetParam().name), {}, &fair.figures);
  SCOPED_TRACE(ours.summary());
  EXPECT_TRUE(ours.keeps_three_promises());
  EXPECT_EQ(ours.figures.bounds.over_replay_bound, 0U);
  // It goes untested only where fair sharing has fallen into turns by chance.
  EXPECT_NE(ours.verdicts.promises[3].outcome, Verdict::Outcome::broken);
  EXPECT_LT(ours.slowdown(), fair.slowdown() * (GetParam().is_saturated ? 1.01 : 1));
  EXPECT_LE(ours.slowdown(), GetParam().most_slowdown);
}

INSTANTIATE_TEST_SUITE_P(, ShippedScenario,
                         testing::Values(ShippedCase{"two-jobs", 1.04}, ShippedCase{"four-jobs", 1.03},
                                         ShippedCase{"tight-gap", 1.03}, ShippedCase{"three-bottlenecks", 1.04},
                                         ShippedCase{"mice-and-elephants", 1.11}, ShippedCase{"overload", 1.99, true},
                                         ShippedCase{"relaunch", 1.03}, ShippedCase{"outages", 1.03},
                                         ShippedCase{"rack-scale", 1.04}),
                         testing::PrintToStringParamName());

TEST(NicFailures, StallNoJobAndBreakNoPromise) {
  const JudgedRun played(shipped_scenario("nic-failures", {.scale = 4000}));
  SCOPED_TRACE(played.summary());
  EXPECT_TRUE(played.keeps_three_promises());
  for (const BurstFigures& burst : played.figures.bursts) EXPECT_LT(burst.took, std::chrono::milliseconds(500));
}

TEST(Overload, LateStartersWaitTheirTurn) {
  double worst = 0;
  size_t late = 0;
  for (const uint64_t seed : seeds(12)) {
    const JudgedRun played(shipped_scenario("overload", {.seed = seed, .random_starts = true}));
    worst = std::max(worst, played.slowdown());
    EXPECT_EQ(played.verdicts.promises[2].outcome, Verdict::Outcome::kept) << played.summary();
    late += played.figures.bounds.over_replay_bound;
  }
  EXPECT_LE(worst, 1.99);
  EXPECT_EQ(late, 0U);
}

TEST(LongPath, AJobOnThreeBusyLinksFallsInFromAnyStartWithinTheBound) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    const JudgedRun played(shipped_scenario("three-bottlenecks", {.seed = seed, .random_starts = true}));
    EXPECT_LE(played.slowdown(), 1.04) << played.summary();
    EXPECT_EQ(played.verdicts.promises[2].outcome, Verdict::Outcome::kept) << played.summary();
    EXPECT_EQ(played.figures.bounds.over_replay_bound, 0U) << played.summary();
  }
}

TEST(Durability, AddsAtMostAHundredthToTheSlowdown) {
  const Scenario scenario = shipped_scenario("four-jobs");
  EXPECT_LE(JudgedRun(scenario).slowdown(), JudgedRun(scenario, {.durable = false}).slowdown() + 0.01);
}

}  // namespace
}  // namespace taketurns
