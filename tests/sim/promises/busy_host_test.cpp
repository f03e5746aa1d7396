// Workers that are off their cores for up to 6 ms at a time.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "judged_run.h"
#include "miss_count.h"
#include "seeds.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

constexpr uint64_t kSeeds = 20;

std::string job(std::string_view name, int count, std::string_view compute, std::string_view burst) {
  return fmt::format(R"(
    [[job]]
    name = "{}"
    count = {}
    workers = ["a", "b"]
    pattern = "pairs"
    compute = "{}"
    burst = "{}"
    jitter = "2ms"
  )",
                     name, count, compute, burst);
}

std::string link_for(int seconds) {
  return fmt::format(R"(
    duration = "{}s"
    [fabric]
    nic = "200Mbit"
    links = [{{ between = ["a", "b"], rate = "200Mbit" }}]
  )",
                     seconds);
}

JudgedRun play_busy(const std::string& jobs, int seconds, uint64_t seed) {
  return JudgedRun(
      parse_scenario(link_for(seconds) + R"(longest_absence = "6ms")" + jobs, "busy.toml", {.seed = seed}));
}

double mean_slowdown(const std::string& jobs, int seconds) {
  double sum = 0;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) sum += play_busy(jobs, seconds, seed).slowdown();
  return sum / kSeeds;
}

// It runs at 1.01 on a quiet host, and at 1.15 on this one without sending ahead.
TEST(BusyHost, ALoneJobKeepsItsRate) { EXPECT_LT(mean_slowdown(job("lone", 1, "200ms", "1.5MB"), 6), 1.03); }

// Equal shares give 1.25 on quiet hosts.
TEST(BusyHost, FourJobsTakeTurns) { EXPECT_LT(mean_slowdown(job("gpt", 4, "200ms", "1.5MB"), 12), 1.06); }

// The long burst's sender has milliseconds of data queued whenever a short burst begins.
TEST(BusyHost, ShortBurstsKeepTheirBoundBesideOneThatIsSentAhead) {
  MissCount misses;
  for (const uint64_t seed : seeds(100)) {
    const JudgedRun run = play_busy(job("long", 1, "50ms", "10MB") + job("short", 1, "150ms", "750KB"), 4, seed);
    EXPECT_GT(run.figures.bounds.judged, 15U);
    misses.add(run);
    if (seed == kSeeds) misses.check(0);
  }
  misses.expect_at_most(0.002);  // One seed in 150 has a late burst.
}

// The audit excuses these bursts, since their receiver is paused during them.
TEST(BusyHost, AJobKeepsItsShareThoughItsReceiverSeldomRuns) {
  std::string jobs = job("restless", 1, "0ms", "2MB") + job("periodic", 1, "200ms", "2MB");
  for (int at = 100; at < 3000; at += 10) {
    jobs += event("pause", R"(workers = ["periodic0/1"])", fmt::format("{}ms", at), "6ms");
  }
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const JudgedRun played(parse_scenario(link_for(3) + jobs, "busy.toml", {.seed = seed}));
    EXPECT_GT(played.figures.bursts.size(), 20U);
    EXPECT_EQ(std::ranges::count_if(played.figures.bursts, &BurstFigures::breaks_bound), 0) << "seed " << seed;
  }
}

}  // namespace
}  // namespace taketurns
