#include "audit/figures.h"

#include <gmock/gmock.h>

#include "support/scenarios.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Appends iterations that compute for `compute` and then send for `sending`, until none may start.
void add_iterations(Record& record, const Scenario& scenario, JobId job, Duration from, Duration sending,
                    Duration compute = 90ms) {
  for (Duration at = from; at + compute <= scenario.duration; at += compute + sending) {
    record.push_back({.job = job, .compute_start = at, .start = at + compute, .end = at + compute + sending});
  }
}

TEST(Figures, TwoJobsInLockstepTakeExactlyTheirFairShare) {
  const Scenario scenario = two_switches("10s", pair_jobs(2));
  Record record;
  for (const JobId job : {0, 1}) add_iterations(record, scenario, job, 0s, 20ms);
  const Figures figures = compute_figures(scenario, record);

  EXPECT_THAT(figures.record_faults, IsEmpty());
  const Rhythm rhythm = figures.rhythm.value_or(Rhythm{});
  EXPECT_NEAR(rhythm.slowdown, 1.1, 1e-9);
  EXPECT_NEAR(rhythm.p99_slowdown, 1.1, 1e-9);
  EXPECT_EQ(rhythm.settled_after, 0);
  EXPECT_EQ(rhythm.order_swaps, 0);
  EXPECT_EQ(figures.bursts[0].equal_share, 20ms);
  EXPECT_NEAR(to_seconds(figures.bursts[0].replay), 0.020, 2e-4);
  EXPECT_EQ(figures.bursts[0].took, 10ms) << "less one buffer time";
  EXPECT_EQ(figures.bounds.judged, record.size());
}

TEST(Figures, ABurstWithTheLinkToItselfIsHeldToItsReplay) {
  const Scenario scenario = two_switches("10s", pair_jobs(2));
  Record record;
  add_iterations(record, scenario, 0, 0s, 30ms);
  add_iterations(record, scenario, 1, 60ms, 30ms);
  const Bounds bounds = compute_figures(scenario, record).bounds;
  EXPECT_NEAR(bounds.worst_over_replay, 2, 0.03);
  EXPECT_NEAR(bounds.worst_over_equal_share, 1, 1e-6);
  EXPECT_EQ(bounds.over_replay_bound, record.size());
  EXPECT_EQ(bounds.over_equal_share_bound, 0);
}

TEST(Figures, ALateHandOverCountsAgainstTheBurst) {
  const Scenario scenario = two_switches("10s", pair_jobs(1));
  Record record;
  add_iterations(record, scenario, 0, 0s, 10ms, 140ms);
  EXPECT_EQ(compute_figures(scenario, record).bursts[0].took, 30ms);
}

TEST(Figures, JobsOfDifferentPeriodsSwapPlaces) {
  const Scenario scenario = two_switches("100s", pair_jobs(2));
  Record record;
  add_iterations(record, scenario, 0, 0s, 20ms);
  add_iterations(record, scenario, 1, 1ms, 10ms);
  EXPECT_NEAR(compute_rhythm(scenario, record).value_or(Rhythm{}).order_swaps, 0.1, 0.005);
}

TEST(Figures, SettlingCountsTheSlowIterationsAtTheStart) {
  const Scenario scenario = two_switches("20s", pair_jobs(1));
  Record record;
  add_iterations(record, scenario, 0, 0s, 60ms);
  record.resize(7);
  add_iterations(record, scenario, 0, record.back().end, 10ms);
  const Rhythm rhythm = compute_rhythm(scenario, record).value_or(Rhythm{});
  EXPECT_EQ(rhythm.settled_after, 7);
  EXPECT_NEAR(rhythm.slowdown, 1, 1e-9);
}

TEST(Figures, ADegradedLinkStretchesTheBoundsAndExcusesOnlyHeavyLoss) {
  const auto middle_burst = [](std::string_view keys) {
    const Scenario scenario =
        two_switches("3s", pair_jobs(1) + event("degrade", fmt::format("link = [\"a\", \"b\"]\n{}", keys), "1s", "1s"));
    Record record;
    add_iterations(record, scenario, 0, 0s, 20ms);
    return compute_figures(scenario, record).bursts[13];
  };
  EXPECT_EQ(middle_burst(R"(rate = "400Mbit")").equal_share, 20ms);
  EXPECT_NEAR(to_seconds(middle_burst(R"(rate = "400Mbit")").replay), 0.020, 2e-4);
  EXPECT_FALSE(middle_burst("loss = 0.04").excused);
  EXPECT_TRUE(middle_burst("loss = 0.04\ncorrupt = 0.02").excused);
}

std::vector<std::string> faults_of(const Scenario& scenario, const Record& record) {
  return compute_figures(scenario, record).record_faults;
}

TEST(RecordFaults, FindsMissingRows) {
  const Scenario scenario = two_switches("10s", pair_jobs(1));
  Record record;
  add_iterations(record, scenario, 0, 0s, 10ms);
  record.erase(record.begin() + 20);
  record.resize(80);
  EXPECT_THAT(faults_of(scenario, record), ElementsAre(HasSubstr("nothing from 2.001"), HasSubstr("to 10.000")));
}

TEST(RecordFaults, FindsShortenedCompute) {
  const Scenario scenario = two_switches("10s", pair_jobs(1));
  Record record;
  add_iterations(record, scenario, 0, 0s, 10ms, 85ms);
  EXPECT_THAT(faults_of(scenario, record), ElementsAre(HasSubstr("computes for less time")));
}

TEST(RecordFaults, FindsALinkOverItsRate) {
  const Scenario scenario = two_switches("10s", pair_jobs(4));
  Record record;
  for (const JobId job : {0, 1, 2, 3}) add_iterations(record, scenario, job, 0s, 10ms);
  EXPECT_THAT(faults_of(scenario, record), ElementsAre(HasSubstr("a>b carries more")));
}

TEST(RecordFaults, GivesAJobFiveSecondsAfterARepair) {
  const Scenario scenario = two_switches("20s", pair_jobs(1) + event("cut", R"(link = ["a", "b"])", "1s", "2s"));
  const auto resumed_at = [&](Duration time) {
    Record record;
    add_iterations(record, scenario, 0, 0s, 10ms);
    record.resize(11);
    record.back().end = time;
    add_iterations(record, scenario, 0, time, 10ms);
    return faults_of(scenario, record);
  };
  EXPECT_THAT(resumed_at(7900ms), IsEmpty());
  EXPECT_THAT(resumed_at(8200ms), ElementsAre(HasSubstr("slow to recover")));
  EXPECT_THAT(resumed_at(1100ms), testing::Contains(HasSubstr("during its outage")));
}

}  // namespace
}  // namespace taketurns
