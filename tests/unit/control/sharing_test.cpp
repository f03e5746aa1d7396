// How the policies share a link, in the simulator.
#include <gmock/gmock.h>

#include "promises/judged_run.h"
#include "promises/seeds.h"
#include "support/known_fault.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// Its burst takes 100 ms alone, without headers.
std::string job(std::string_view name, std::string_view start, std::string_view compute = "100ms") {
  return fmt::format(R"(
[[job]]
name = "{}"
workers = ["a", "b"]
pattern = "pairs"
compute = "{}"
burst = "10MB"
start = "{}"
)",
                     name, compute, start);
}

/// How much later the second job's first burst ends than the first job's, when it starts 30 ms later.
double offset_after_one_burst(LabPolicy policy) {
  const JudgedRun played(two_switches("200ms", job("early", "0ms") + job("late", "30ms"), {.policy = policy}));
  return to_seconds(bursts_of(played.run.bursts, 1).front().end - bursts_of(played.run.bursts, 0).front().end);
}

TEST(Sharing, FairLeavesAnOffsetAlone) { EXPECT_NEAR(offset_after_one_burst(LabPolicy::fair), 0.030, 0.003); }

TEST(Sharing, TakingTurnsWidensIt) { EXPECT_GT(offset_after_one_burst(LabPolicy::taketurns), 0.060); }

/// Of three jobs under `fair` that join one by one and never compute, in their last bursts.
std::vector<double> slowdowns_of_joiners(uint64_t seed, const std::string& events = "") {
  const std::string jobs = job("first", "0s", "0ms") + job("second", "250ms", "0ms") + job("third", "1s", "0ms");
  const JudgedRun played(two_switches("6s", jobs + events, {.policy = LabPolicy::fair, .seed = seed}));
  EXPECT_EQ(played.figures.bounds.over_equal_share_bound, 0) << played.summary();
  std::vector<double> slowdowns;
  for (const JobId job : {0, 1, 2}) {
    // The run's very last bursts have fewer competitors.
    const auto all = bursts_of(played.run.bursts, job);
    if (all.size() >= 12) slowdowns.push_back(slowdown_of(played.run.scenario.jobs[job], all.last(12).first(10)));
  }
  return slowdowns;
}

constexpr double kThirdOfTheLink = 3 * 1.045;

/// Shares are equal if each slowdown is within this of that.
constexpr double kEqualWithin = 0.1;

/// For each seed, how far the job that is furthest from its share is from it. They are in ascending order.
std::vector<double> errors_of_joiners(const std::string& events = "") {
  std::vector<double> errors;
  for (const uint64_t seed : seeds()) {
    const std::vector<double> slowdowns = slowdowns_of_joiners(seed, events);
    EXPECT_EQ(slowdowns.size(), 3U) << seed;
    double& error = errors.emplace_back();
    for (const double slowdown : slowdowns) error = std::max(error, std::abs(slowdown - kThirdOfTheLink));
  }
  std::ranges::sort(errors);
  return errors;
}

// The pause makes the first two jobs' replies late, which must not leave them with wider windows.
TEST(Sharing, FairGivesEqualSharesIfTheLastJobJoinsInALull) {
  const double worst = errors_of_joiners(event("pause", R"(jobs = ["first", "second"])", "900ms", "300ms")).back();
  EXPECT_LE(worst, kEqualWithin);
}

// Only the drains show a latecomer the empty queue. Without them it takes part of the queue for the path's delay.
TEST(Sharing, FairGivesEqualSharesOnALinkThatIsNeverIdle) {
  const double worst = errors_of_joiners().back();
  EXPECT_LE(worst, 1.2 * kEqualWithin);
  expect_known_fault(worst > kEqualWithin, fmt::format("a job's slowdown is {:.3f} from that of its share", worst),
                     Shows::by_chance);
}

TEST(Sharing, OneJobAloneLosesLittleButHeaders) {
  for (const LabPolicy policy : {LabPolicy::taketurns, LabPolicy::fair, LabPolicy::mltcp}) {
    EXPECT_LE(JudgedRun(two_switches("8s", job("only", "0s", "330ms"), {.policy = policy})).slowdown(), 1.03);
  }
}

TEST(Sharing, DataFlowsWhenTheRoundTripIsOverASecond) {
  const JudgedRun played(two_switches("30s", "delay = \"250ms\"\n" + pair_jobs(1)));
  EXPECT_GE(played.run.bursts.size(), 3);
  EXPECT_EQ(played.figures.bounds.failed_without_cause, 0) << played.summary();
}

// A burst lasts only 13 round trips, so a follower that needs ten to fill the link leaves it idle for most of its turn.
TEST(Sharing, EqualJobsKeepTheirTurnsOnALongRoundTrip) {
  const std::string text = R"(duration = "12s"
[fabric]
nic = "800Mbit"
links = [{ between = ["a", "b"], rate = "400Mbit" }]
delay = "1ms"
timer_lateness = "40us"
[[job]]
name = "gpt"
workers = ["a", "b"]
pattern = "pairs"
compute = "100ms"
burst = "4MB"
jitter = "2ms"
)";
  const double alone = JudgedRun(parse_scenario(text, "alone.toml", {.untuned = true})).slowdown();
  for (const uint64_t seed : seeds()) {
    const JudgedRun played(parse_scenario(text + "count = 2", "two.toml", {.seed = seed, .untuned = true}));
    EXPECT_LE(played.slowdown(), 1.05 * alone) << played.summary();
  }
}

TEST(Sharing, ExactTiesSeparate) {
  const std::string jobs = job("one", "0s", "250ms") + job("two", "0s", "250ms") + job("three", "0s", "250ms");
  EXPECT_LE(JudgedRun(two_switches("10s", jobs)).slowdown(), 1.03);
}

TEST(Sharing, JobsWithManyFlowsFromEachWorkerTakeTurns) {
  const JudgedRun played(two_switches("10s", R"(
[[job]]
name = "experts"
count = 3
workers = ["a", "b", "a", "b", "a", "b"]
pattern = "all-to-all"
compute = "200ms"
burst = "3MB"
jitter = "2ms"
)"));
  EXPECT_LE(played.slowdown(), 1.05) << played.summary();
}

TEST(Sharing, TurnsSurviveLossAndReordering) {
  const std::string jobs = job("one", "0s", "250ms") + job("two", "0s", "250ms") + job("three", "0s", "250ms");
  const std::string spoil = event("degrade", "link = [\"a\", \"b\"]\nloss = 0.01\nreorder = 0.01", "0s");
  const JudgedRun played(two_switches("10s", jobs + spoil));
  EXPECT_LE(played.slowdown(), 1.04) << played.summary();
  EXPECT_EQ(played.figures.bounds.over_replay_bound, 0) << played.summary();
}

}  // namespace
}  // namespace taketurns
