// What the audit says beside its verdicts.
#include <gmock/gmock.h>

#include <fstream>

#include "audit/audit.h"
#include "sim/player.h"
#include "support/scenarios.h"
#include "support/temporary_folder.h"
#include "workload/absence_log.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

std::string summary_of(const Run& run) {
  const Figures figures = compute_figures(run);
  return summarize(run, figures, audit(run, figures));
}

std::string why_untested(const Scenario& scenario, size_t promise) {
  const Run run = sim::play(scenario).run;
  const Figures figures = compute_figures(run);
  const Verdict verdict = audit(run, figures, &figures).promises.at(promise - 1);
  EXPECT_EQ(verdict.outcome, Verdict::Outcome::untested);
  return verdict.explanation();
}

TEST(Untested, BeginsWithItsReason) {
  const Scenario too_short = two_switches("50ms", pair_jobs(1));
  EXPECT_THAT(why_untested(too_short, 1), StartsWith("no byte was acknowledged"));
  EXPECT_THAT(why_untested(too_short, 2), StartsWith("no flow had a burst"));
  EXPECT_THAT(why_untested(too_short, 3), StartsWith("no job began a burst"));
  EXPECT_THAT(why_untested(too_short, 4), StartsWith("no job has ten iterations"));
  EXPECT_THAT(summary_of(sim::play(too_short).run), HasSubstr("No whole-run slowdown: "));

  const auto degraded = [](const std::string& keys) {
    return two_switches("1s", pair_jobs(1) + event("degrade", "link = ['a', 'b']\n" + keys, "0s"));
  };
  EXPECT_THAT(why_untested(degraded("loss = 0.06"), 3), StartsWith("outages excused every burst"));
  EXPECT_THAT(why_untested(degraded("delay = '40ms'"), 3), StartsWith("no transport could be sure"));
  EXPECT_THAT(why_untested(two_switches("1s", pair_jobs(1) + "policy = 'fair'"), 3),
              StartsWith("only jobs with a policy"));
  EXPECT_THAT(why_untested(two_switches("2s", pair_jobs(1)), 4), HasSubstr("no two jobs share a link"));
}

TEST(Settling, IsReportedOnlyForJobsThatTookTurns) {
  const auto summary = [](LabPolicy policy) {
    return summary_of(sim::play(like_jobs(4, "8s", "", "", {.policy = policy})).run);
  };
  EXPECT_THAT(summary(LabPolicy::taketurns), HasSubstr("; settled after "));
  EXPECT_THAT(summary(LabPolicy::fair), testing::AllOf(HasSubstr("; not in turns, "), Not(HasSubstr("settled"))));
}

/// A lone job, whose third burst ends 40 ms late, with an absence of its receiver that is logged just before.
Run with_late_burst(Duration absence, Duration logged_before_end = 1ms) {
  Run run = sim::play(two_switches("1s", pair_jobs(1))).run;
  const Duration end = run.bursts[2].end += 40ms;
  LogEntry entry = LogEntry::absence(absence);
  entry.time = end - logged_before_end;
  WorkerLog& log = run.logs[1];
  log.insert(std::ranges::upper_bound(log, entry.time, {}, &LogEntry::time), entry);
  return run;
}

TEST(Absence, IsNamedBesideALateBurstWhichStillCounts) {
  const taketurns::Run run = with_late_burst(35ms);
  const Figures figures = compute_figures(run);
  EXPECT_EQ(figures.bounds.over_equal_share_bound, 1U);
  EXPECT_EQ(figures.bounds.over_bound_within_absence, 1U);
  const Verdict verdict = audit(run, figures).promises[2];
  EXPECT_EQ(verdict.outcome, Verdict::Outcome::broken);
  EXPECT_THAT(verdict.breaches,
              testing::Contains(HasSubstr("equal-share time, and job0/1 was kept off its core for 35ms")));
}

TEST(Absence, CoversNoBreachIfItIsTooShortOrCameAtAnotherTime) {
  EXPECT_EQ(compute_figures(with_late_burst(5ms)).bounds.over_bound_within_absence, 0U);
  for (const Duration before_end : {60ms, -40ms}) {
    EXPECT_THAT(summary_of(with_late_burst(35ms, before_end)), Not(HasSubstr("its core")));
  }
}

TEST(Absence, OfASimulatedHostIsLoggedForEachBurstThatItDelays) {
  const std::string hosts = "longest_absence = '60ms'\ntime_between_absences = '300ms'";
  const taketurns::Run run = sim::play(two_switches("20s", hosts + pair_jobs(1))).run;
  const Figures figures = compute_figures(run);
  EXPECT_GT(figures.bounds.over_equal_share_bound, 5U);
  size_t untouched = 0;
  for (const BurstFigures& burst : figures.bursts) {
    EXPECT_TRUE(!burst.breaks_bound() || burst.absence.length > 5ms);
    untouched += burst.absence.length == 0ms ? 1 : 0;
  }
  EXPECT_GT(untouched, figures.bursts.size() / 2);
}

TEST(Absence, OfARealWorkerIsItsTimeInTheRunQueue) {
  const TemporaryFolder folder;
  const std::filesystem::path statistics = folder.path() / "schedstat";
  WorkerLog entries;
  MemoryLog memory(entries, [] { return Duration(); });
  AbsenceLog(memory, 2, statistics).append({});
  std::ofstream(statistics) << "";
  AbsenceLog log(memory, 2, statistics);
  for (const char* text : {"5 9000000 1\n", "70000000 9100000 2\n", "70000001 15100000 3\n", "unreadable"}) {
    std::ofstream(statistics) << text;
    log.append({});
  }
  EXPECT_EQ(entries, (WorkerLog{{}, {}, {}, LogEntry::absence(3ms), {}, {}}));
}

}  // namespace
}  // namespace taketurns
