// Jobs of every pattern come through every event.
#include <gmock/gmock.h>

#include "audit/outages.h"
#include "judged_run.h"
#include "random_outages.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

struct Shape {
  std::string_view pattern;
  int workers;
};

std::ostream& operator<<(std::ostream& out, const Shape& shape) {
  return out << shape.pattern.substr(0, shape.pattern.find('-')) << "_of_" << shape.workers;
}

std::string job_of(const Shape& shape) {
  std::string workers;
  for (int rank = 0; rank < shape.workers; ++rank) workers += rank < shape.workers / 2 ? R"("a",)" : R"("b",)";
  return fmt::format(R"(
[[job]]
name = "job"
pattern = "{}"
workers = [{}]
compute = ["60ms", "0ms", "90ms"]
burst = ["300KB", "100KB", "50KB"]
jitter = "2ms"
skew = "1ms"
)",
                     shape.pattern, workers);
}

struct Blow {
  std::string_view action;
  std::string_view target;
  bool loses_history = false;
};

class EveryPattern : public testing::TestWithParam<Shape> {};

TEST_P(EveryPattern, GoesOnWithinASecondOfEveryRepair) {
  const bool first_receives = GetParam().pattern != "pairs";
  const bool second_receives = GetParam().pattern == "ring" || GetParam().pattern == "all-to-all";
  constexpr std::string_view kFirst = R"(workers = ["job/0"])";
  constexpr std::string_view kSecond = R"(workers = ["job/1"])";
  constexpr std::string_view kJob = R"(jobs = ["job"])";
  for (const Blow& blow : std::vector<Blow>{{"kill", kFirst},
                                            {"kill", kSecond},
                                            {"kill", kJob},
                                            {"kill", R"(switches = ["b"])"},
                                            {"pause", kFirst},
                                            {"pause", kJob},
                                            {"pause", R"(switches = ["a"])"},
                                            {"wipe", kFirst, first_receives},
                                            {"wipe", kSecond, second_receives},
                                            {"wipe", kJob, true},
                                            {"rollback", kFirst, first_receives},
                                            {"rollback", kSecond, second_receives},
                                            {"rollback", kJob, true},
                                            {"cut", R"(link = ["a", "b"])"},
                                            {"cut", "link = [\"a\", \"b\"]\none_way = true"},
                                            {"degrade", "link = [\"a\", \"b\"]\nloss = 0.2\ncorrupt = 0.05"}}) {
    const JudgedRun judged(two_switches("4500ms", job_of(GetParam()) + event(blow.action, blow.target, "1s", "2s")));
    SCOPED_TRACE(fmt::format("{} {}\n{}", blow.action, blow.target, judged.summary()));
    EXPECT_TRUE(judged.verdicts.delivery_kept());
    EXPECT_THAT(judged.figures.record_faults, IsEmpty());
    EXPECT_EQ(judged.figures.bounds.failed_without_cause, 0);
    const Record& bursts = judged.run.bursts;
    EXPECT_TRUE(std::any_of(bursts.begin(), bursts.end(),
                            [](const Burst& burst) { return burst.ok && burst.start > 3s && burst.end < 4s; }));
    EXPECT_EQ(bursts.back().generation, blow.loses_history ? 1 : 0);
    EXPECT_EQ(judged.verdicts.promises[0].notes.empty(), !blow.loses_history);
  }
}

TEST_P(EveryPattern, ChecksRealPayloadsAcrossRestarts) {
  const JudgedRun judged(
      two_switches("2s", job_of(GetParam()) + event("kill", R"(workers = ["job/0"])", "400ms", "100ms") +
                             event("wipe", R"(workers = ["job/1"])", "1s", "100ms")),
      {.payloads = Payloads::real});
  EXPECT_EQ(judged.verdicts.promises[0].outcome, Verdict::Outcome::kept) << judged.summary();
  EXPECT_GT(judged.run.bursts.back().start, 1800ms);
}

TEST_P(EveryPattern, KeepsToItsStepsAndItsStartAndStop) {
  const JudgedRun judged(two_switches("4s", job_of(GetParam()) + "start = \"1s\"\nstop = \"3s\"\n"));
  const Record& bursts = judged.run.bursts;
  EXPECT_THAT(judged.figures.record_faults, IsEmpty());
  EXPECT_EQ(bursts.front().compute_start, 1s);
  EXPECT_LE(bursts.back().start, 3s);
  for (const Burst& burst : bursts) {
    EXPECT_EQ(burst.step, burst.iteration % 3);
    const Duration compute = judged.run.scenario.jobs[0].steps[burst.step].compute;
    EXPECT_NEAR(to_seconds(burst.start - burst.compute_start), to_seconds(compute), 0.012);
  }
}

INSTANTIATE_TEST_SUITE_P(, EveryPattern,
                         testing::Values(Shape{"pairs", 4}, Shape{"ring", 3}, Shape{"all-to-all", 4},
                                         Shape{"incast", 4}, Shape{"pairs", 10}, Shape{"ring", 10}),
                         testing::PrintToStringParamName());

TEST(Recovery, AJobOutwaitsAnOutageOfAnHour) {
  for (const std::string_view action : {"kill", "pause"}) {
    const JudgedRun judged(
        two_switches("3603s", pair_jobs(1) + event(action, R"(workers = ["job0/1"])", "1s", "3600s")));
    EXPECT_TRUE(judged.verdicts.delivery_kept()) << judged.summary();
    EXPECT_EQ(judged.run.bursts.back().generation, 0);
    // A receiver cannot tell an hour's outage from a restored backup, so it gives a forgotten successor time to return.
    const Duration resumed = 3601s + (action == "kill" ? 300ms : 0ms);
    EXPECT_LT(judged.run.bursts.at(9).end, resumed + 50ms) << action;
    EXPECT_GE(judged.run.bursts.size(), 9 + (3603s - resumed) / 100ms) << action;
  }
}

TEST(Recovery, ABurstThatCanNeverEndFailsAfterTheGracePeriod) {
  const JudgedRun judged(two_switches("2s", pair_jobs(1) + event("kill", R"(workers = ["job0/1"])", "1050ms")));
  EXPECT_THAT(judged.figures.record_faults, IsEmpty());
  EXPECT_TRUE(judged.verdicts.delivery_kept()) << judged.summary();
  EXPECT_FALSE(judged.run.bursts.back().ok);
  EXPECT_EQ(judged.run.bursts.back().end, 12s);
}

TEST(Recovery, WithoutDurabilityARestartLosesTheHistory) {
  const JudgedRun judged(two_switches("3s", pair_jobs(1) + event("kill", R"(workers = ["job0/1"])", "1s", "500ms")),
                         {.durable = false});
  EXPECT_THAT(judged.verdicts.promises[0].notes, testing::Contains(HasSubstr("its history was gone")));
  EXPECT_TRUE(judged.verdicts.delivery_kept()) << judged.summary();
  EXPECT_GT(judged.run.bursts.back().start, 2800ms);
}

TEST(Recovery, ABurstThatIsDueBeforeTheHandshakeEndsHasItsRow) {
  const JudgedRun judged(two_switches("200ms", "delay = \"50ms\"\n" + pair_jobs(1)));
  EXPECT_THAT(judged.figures.record_faults, IsEmpty());
  ASSERT_EQ(judged.run.bursts.size(), 1);
  EXPECT_EQ(judged.run.bursts[0].start, 90ms);
  EXPECT_TRUE(judged.run.bursts[0].ok);
}

TEST(Recovery, AWorkerThatComesBackWaitsForOneThatDidItsPartAndWentDown) {
  for (const Shape shape : {Shape{"incast", 3}, Shape{"pairs", 4}, Shape{"pairs", 10}}) {
    for (const std::string_view action : {"kill", "pause"}) {
      // The first blow falls in the first compute.
      const std::string second = shape.pattern == "incast" ? R"(workers = ["job/2"])" : R"(workers = ["job/0"])";
      const JudgedRun judged(two_switches("5s", job_of(shape) + event(action, R"(workers = ["job/1"])", "30ms", "2s") +
                                                    event("pause", second, "1s", "3s")));
      SCOPED_TRACE(judged.summary());
      EXPECT_THAT(judged.figures.record_faults, IsEmpty());
      EXPECT_THAT(judged.run.bursts.front().start, testing::AllOf(testing::Ge(4s), testing::Lt(4500ms)));
    }
  }
}

TEST(Recovery, ACutThatNoFlowCrossesDoesNotStopAJob) {
  const JudgedRun judged(two_switches("3s", R"(
[[job]]
name = "job"
pattern = "pairs"
workers = ["a", "b", "a", "b"]
compute = "90ms"
burst = "1MB"
)" + event("cut", R"(link = ["a", "b"])", "1s")));
  EXPECT_THAT(judged.figures.record_faults, IsEmpty());
  EXPECT_EQ(judged.run.bursts.size(), 29);
}

TEST(Recovery, ARollbackToAnyMomentOfABurstMakesNoLaterBurstLate) {
  // The flows end at different times, so some copies of the disks hold only a part of a burst.
  constexpr std::string_view kJob = R"(delay = "200us"
[[job]]
name = "job"
pattern = "pairs"
workers = ["a", "a", "a", "a", "b", "b"]
compute = "40ms"
burst = "2MB"
)";
  for (int at = 1000; at < 1090; at += 5) {
    const JudgedRun judged(two_switches(
        "2s", std::string(kJob) + event("rollback", R"(jobs = ["job"])", fmt::format("{}ms", at), "100ms")));
    for (size_t row = 0; row < judged.run.bursts.size(); ++row) {
      const Burst& burst = judged.run.bursts[row];
      if (judged.figures.bursts[row].excused) continue;
      EXPECT_LT(burst.start - burst.compute_start, 45ms) << at;
    }
  }
}

// After a pause, a sender may plan to resend what then turns out to have arrived. It must go on listening.
TEST(Recovery, TheBarrierAfterAPauseIsPrompt) {
  constexpr std::string_view kJob = R"(
[[job]]
name = "job"
pattern = "incast"
workers = ["a", "a", "a", "a", "b", "b", "b", "b"]
compute = "50ms"
burst = "1MB"
)";
  for (int at = 50; at < 130; at += 2) {
    const JudgedRun judged(
        two_switches("500ms", std::string(kJob) + event("pause", R"(jobs = ["job"])", fmt::format("{}ms", at), "90ms"),
                     {.scale = 10}));
    for (size_t row = 0; row < judged.run.bursts.size(); ++row) {
      const Burst& burst = judged.run.bursts[row];
      if (judged.figures.bursts[row].excused) continue;
      EXPECT_LT(burst.start - burst.compute_start, 55ms) << at;
    }
  }
}

class RandomOutages : public testing::TestWithParam<int> {};

/// The audit gives a job 5 s to go on once it is whole again, and this gives it 2 s.
TEST_P(RandomOutages, KeepDeliveryAndNeverHangAJob) {
  constexpr int kSeedsEach = 50;
  for (int seed = GetParam() * kSeedsEach; seed < (GetParam() + 1) * kSeedsEach; ++seed) {
    const JudgedRun judged(random_outages(seed));
    const Scenario& scenario = judged.run.scenario;
    SCOPED_TRACE(scenario.text + judged.summary());
    ASSERT_TRUE(judged.verdicts.delivery_kept());
    ASSERT_EQ(judged.figures.bounds.failed_without_cause, 0);
    ASSERT_THAT(judged.figures.record_faults, IsEmpty());
    for (const Burst& burst : judged.run.bursts) {
      Duration whole_since = burst.compute_start;
      Ways ways(scenario);
      for (const Outage& outage : outages_of(scenario, ways, scenario.jobs[burst.job])) {
        const Event* event = outage.event;
        if (event->at <= burst.end) whole_since = std::max(whole_since, end_of(*event));
      }
      ASSERT_LT(burst.end - whole_since, 2s) << "at " << to_string(burst.end);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, RandomOutages, testing::Range(0, 6));

}  // namespace
}  // namespace taketurns
