// The third promise where it is hardest to keep, each case on 20 seeds.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>

#include "promises/judged_run.h"
#include "promises/miss_count.h"
#include "promises/seeds.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// Pairs across the link. At 400 Mbit/s, 1 MB takes 20 ms. `more` are further keys, one a line.
std::string jobs(std::string_view name, int count, std::string_view compute, std::string_view burst,
                 std::string_view more = "") {
  return fmt::format(R"(
[[job]]
name = "{}"
count = {}
workers = ["a", "b"]
pattern = "pairs"
compute = {}
burst = {}
jitter = "{}"
{}
)",
                     name, count, compute, burst, compute == R"("0ms")" ? "0ms" : "1ms", more);
}

/// Each wants 23% of the link.
std::string periodic(int count, std::string_view more = "") {
  return jobs("gpt", count, R"("200ms")", R"("3MB")", more);
}

std::string elephant() { return jobs("elephant", 1, R"("300ms")", R"("16MB")"); }

std::string restless(std::string_view burst, std::string_view more = "") {
  return jobs("restless", 1, R"("0ms")", fmt::format(R"("{}")", burst), more);
}

struct Case {
  std::string name;
  std::string rest;  // More keys of the fabric, then the jobs and events.
  std::string_view duration = "4s";
  std::string_view nic = "400Mbit";
  std::string_view link = R"(rate = "400Mbit")";
  bool untuned = false;
  double max_for_guests = 2;  // Of jobs with their own policy, in equal-share times. TCP keeps half its share.

  /// On odd seeds the jobs start together, and on even ones at random.
  Scenario scenario(uint64_t seed) const {
    return parse_scenario(fmt::format(R"(duration = "{}"
[fabric]
nic = "{}"
links = [{{ between = ["a", "b"], {} }}]
{})",
                                      duration, nic, link, rest),
                          name + ".toml", {.seed = seed, .random_starts = seed % 2 == 0, .untuned = untuned});
  }
};

std::ostream& operator<<(std::ostream& out, const Case& hard) { return out << hard.name; }

std::vector<Case> unruly_jobs() {
  const auto checkpointing = [](std::string_view more) {
    return jobs("saver", 1, R"(["40ms", "40ms", "40ms", "40ms", "40ms", "40ms"])",
                R"(["600KB", "600KB", "600KB", "600KB", "600KB", "60MB"])", more);
  };
  const auto declaring = [](std::string_view size) {
    return jobs("mistaken", 1, R"("3ms")", R"("4MB")", fmt::format(R"(declare = "{}")", size));
  };
  return {
      {"LongBurstsBesideARestlessSmallJob", elephant() + restless("400KB")},
      {"PeriodicBesideARestlessSmallJob", periodic(1) + restless("400KB")},
      {"PeriodicBesideARestlessTinyJob", periodic(1) + restless("40KB")},
      {"SmallJobsThatFillTheLink", elephant() + jobs("mouse", 3, R"("12ms")", R"("400KB")")},
      {"UnderstatedBursts", periodic(1) + declaring("40KB")},
      {"OverstatedBursts", periodic(1) + declaring("400MB")},
      {"DeclaredCheckpoint", periodic(1) + checkpointing("")},
      {"UndeclaredCheckpoint", periodic(1) + checkpointing(R"(declare = "none")")},
      {"CheckpointDeclaredAsAUsualBurst", periodic(1) + checkpointing(R"(declare = "600KB")")},
      {"CheckpointBesideThreeJobs", periodic(3) + checkpointing(R"(declare = "none")")},
      {.name = "LongBurstsBesideARestlessFairJob",
       .rest = elephant() + restless("6MB", R"(policy = "fair")"),
       .max_for_guests = kShareBound},
      {.name = "BesidePeriodicFairJobs",
       .rest = periodic(2) + jobs("guest", 2, R"("170ms")", R"("3MB")", R"(policy = "fair")"),
       .max_for_guests = kShareBound},
      {"Overload", periodic(8)},
  };
}

std::vector<Case> unlike_hosts() {
  const std::string fast = jobs("fast", 3, R"("200ms")", R"("3MB")", R"(nic = "1600Mbit")");
  const std::string slow = jobs("slow", 4, R"("110ms")", R"("750KB")", R"(nic = "100Mbit")");
  const std::string steps = R"(clock_step = [{ worker = 0, at = "0.75s", by = "500ms" },
  { worker = 1, at = "1.5s", by = "500ms" }, { worker = 1, at = "2.85s", by = "20ms", clock = "wall" }])";
  const std::string other = jobs("other", 1, R"("200ms")", R"("3MB")");
  return {
      {"NicsFasterThanTheLink", periodic(3) + fast},
      {"NicsSlowerThanTheLink", slow + jobs("fast", 4, R"("155ms")", R"("750KB")")},
      {"ClockStepsAlone", periodic(1, steps)},
      {"ClockStepsBesideAnother", periodic(1, steps) + other},
      {"AfterABriefPause", jobs("paused", 1, R"("0ms")", R"("5MB")") + jobs("quiet", 2, R"("0ms")", R"("5MB")") +
                               event("pause", R"(jobs = ["paused0"])", "1100ms", "100ms")},
      {"ClockDrift", "clock_drift_ppm = 500" + periodic(4)},
      {"ClockDriftInLongBursts", "clock_drift_ppm = 500" + jobs("long", 2, R"("500ms")", R"("60MB")")},
      {.name = "Untuned", .rest = periodic(4), .untuned = true},
      {.name = "UntunedOnAShallowBuffer", .rest = R"(buffer = "2ms")" + periodic(4), .untuned = true},
      {.name = "UntunedWithUnlikeNics", .rest = periodic(3) + fast, .untuned = true},
      {.name = "UntunedInOverload", .rest = periodic(8), .untuned = true},
      {.name = "BehindAPolicer",
       .rest = periodic(1),
       .nic = "1600Mbit",
       .link = R"(rate = "400Mbit", policer = "5ms")"},
  };
}

Case incast(int senders, std::string_view buffer, std::string_view burst) {
  return {.name = fmt::format("IncastFrom{}On{}", senders, buffer),
          .rest = fmt::format(R"(buffer = "{}"
mtu = 9000
[[job]]
name = "incast"
workers = ["b", {}]
pattern = "incast"
compute = "100ms"
burst = "{}"
)",
                              buffer, fmt::join(std::vector<std::string_view>(senders, R"("a")"), ", "), burst),
          .duration = "250ms",
          .nic = "200Gbit",
          .link = R"(rate = "200Gbit")"};
}

std::vector<Case> incasts() { return {incast(100, "150us", "1MB"), incast(1000, "500us", "250KB")}; }

// As on quiet Linux hosts. Without any, TCP's packets take every place in a full buffer at the instant it comes free.
constexpr std::string_view kHostNoise = "timer_lateness = \"30us\"\ndelay_jitter = \"15us\"\n";

std::vector<Case> tcp_neighbours() {
  const auto tcp = [](std::string_view kind) { return restless("50MB", fmt::format(R"(policy = "tcp-{}")", kind)); };
  std::vector<Case> cases;
  for (const char* kind : {"CUBIC", "Reno"}) {
    for (const char* buffer : {"1ms", "4ms", "16ms"}) {
      for (const int count : {1, 4}) {
        cases.push_back({fmt::format("{}Beside{}On{}", count == 1 ? "OneJob" : "FourJobs", kind, buffer),
                         fmt::format(R"({}buffer = "{}")", kHostNoise, buffer) + periodic(count) + tcp(kind)});
      }
    }
  }
  cases.push_back({.name = "BesideCUBICBehindAPolicer",
                   .rest = periodic(1) + tcp("cubic"),
                   .nic = "1600Mbit",
                   .link = R"(rate = "400Mbit", policer = "5ms")"});
  return cases;
}

/// What does hold in a case where some bursts break the bound.
struct Miss {
  double max_part_over;  // Of the bursts of all seeds.
  double max_for_a_job;  // Of any job's bursts together on any seed, in equal-share times.
};

/// These are expected to fail. The limits only keep them from growing, and a case that is cured leaves the list.
const std::map<std::string_view, Miss>& known_misses() {
  static const std::map<std::string_view, Miss> misses = {
      // A first burst can take too long to find out that the queue is TCP's.
      {"OneJobBesideCUBICOn4ms", {0.015, kShareBound}},
      {"OneJobBesideCUBICOn16ms", {0.02, kShareBound}},
      {"OneJobBesideRenoOn4ms", {0.01, kShareBound}},
      {"OneJobBesideRenoOn16ms", {0.04, kShareBound}},
      {"FourJobsBesideCUBICOn4ms", {0.005, kShareBound}},
      {"FourJobsBesideRenoOn4ms", {0.002, kShareBound}},
      {"FourJobsBesideCUBICOn16ms", {0.025, 2}},
      {"FourJobsBesideRenoOn16ms", {0.025, 2}},
      // Overflows among Taketurns flows look like those of competing traffic.
      {"UntunedOnAShallowBuffer", {0.002, kShareBound}},
  };
  return misses;
}

std::vector<Case> cases(bool known_to_miss) {
  std::vector<Case> chosen;
  for (const std::vector<Case>& group : {unruly_jobs(), unlike_hosts(), incasts(), tcp_neighbours()}) {
    std::ranges::copy_if(group, std::back_inserter(chosen),
                         [&](const Case& hard) { return known_misses().contains(hard.name) == known_to_miss; });
  }
  return chosen;
}

/// Plays each seed, checks what must hold in every case, and leaves the bound to `check`.
void for_each_seed(const Case& hard, const std::function<void(const JudgedRun&)>& check) {
  for (const uint64_t seed : seeds()) {
    const JudgedRun played(hard.scenario(seed));
    SCOPED_TRACE(played.summary());
    const Bounds& bounds = played.figures.bounds;
    EXPECT_TRUE(played.verdicts.delivery_kept());
    EXPECT_EQ(bounds.failed_without_cause, 0U);
    EXPECT_LE(bounds.excused, 2 * played.run.scenario.events.size());
    EXPECT_EQ(bounds.with_own_policy > 0, std::ranges::any_of(played.run.scenario.jobs, &Job::is_guest));
    EXPECT_LE(bounds.own_policy_worst_over_equal_share, hard.max_for_guests);
    check(played);
  }
}

class Bound : public testing::TestWithParam<Case> {};

TEST_P(Bound, HoldsForEveryBurst) {
  for_each_seed(GetParam(), [](const JudgedRun& played) {
    EXPECT_EQ(played.verdicts.promises[2].outcome, Verdict::Outcome::kept);
  });
}

INSTANTIATE_TEST_SUITE_P(, Bound, testing::ValuesIn(cases(false)), testing::PrintToStringParamName());

class MissedBound : public testing::TestWithParam<Case> {};

TEST_P(MissedBound, HoldsForEveryBurst) {
  const Miss& miss = known_misses().at(GetParam().name);
  MissCount misses;
  for_each_seed(GetParam(), [&](const JudgedRun& played) {
    EXPECT_LE(played.worst_job_over_equal_share(), miss.max_for_a_job);
    misses.add(played);
  });
  misses.check(miss.max_part_over);
  for (const uint64_t seed : further_seeds()) misses.add(JudgedRun(GetParam().scenario(seed)));
  misses.expect_at_most(miss.max_part_over);
}

INSTANTIATE_TEST_SUITE_P(, MissedBound, testing::ValuesIn(cases(true)), testing::PrintToStringParamName());

TEST(LongerRoute, ALoneJobHasItsFullRateByItsThirdBurst) {
  constexpr Duration kChange = 1100ms;
  constexpr Duration kLonger = 5ms;
  const Case longer{"longer", periodic(1) + event("degrade", "link = [\"a\", \"b\"]\ndelay = \"5ms\"", "1100ms")};
  for (const uint64_t seed : seeds()) {
    const Record bursts = sim::play(longer.scenario(seed)).run.bursts;
    const auto first = std::ranges::find_if(bursts, [&](const Burst& burst) { return burst.end > kChange; });
    ASSERT_GT(first - bursts.begin(), 1);
    ASSERT_GT(bursts.end() - first, 5);
    const double before = to_seconds(first[-1].end - first[-1].start);
    for (const Burst& burst : std::span(first + 2, bursts.end())) {
      EXPECT_LT(to_seconds(burst.end - burst.start - kLonger), 1.1 * before) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace taketurns
