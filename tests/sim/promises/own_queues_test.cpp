// Jobs at a link that serves a queue for each of them by turns.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "promises/judged_run.h"
#include "promises/seeds.h"

namespace taketurns {
namespace {

/// Each burst takes 84 ms alone. The jobs begin together.
Scenario in_own_queues(int jobs, std::string_view more, const Overrides& overrides) {
  std::string text = R"(duration = "24s"
[fabric]
nic = "1Gbit"
links = [{ between = ["a", "b"], rate = "100Mbit", delay = "500us" }]
buffer = "30ms"
timer_lateness = "50us"
class_weights = [1, 1, 1, 1, 1, 1, 1, 1]
)";
  for (int job = 0; job < jobs; ++job) {
    text += fmt::format(R"([[job]]
name = "job{}"
workers = ["a", "b"]
pattern = "pairs"
compute = "260ms"
jitter = "200us"
burst = "1MB"
dscp = {}
)",
                        job, 8 * (job + 1));
  }
  return parse_scenario(text + std::string(more), "test.toml", overrides);
}

double late_slowdown(const JudgedRun& played) {
  return slowdown_of(played.run.scenario.jobs[0], bursts_of(played.run.bursts, 0).last(15));
}

TEST(OwnQueues, EqualJobsFindTheirTurns) {
  constexpr int kSeeds = 6;
  double sum = 0;
  double sum_of_fair = 0;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    const JudgedRun played(in_own_queues(3, "", {.seed = seed, .untuned = true}));
    EXPECT_EQ(played.figures.bounds.over_equal_share_bound, 0) << played.summary();
    sum += late_slowdown(played);
    sum_of_fair +=
        late_slowdown(JudgedRun(in_own_queues(3, "", {.policy = LabPolicy::fair, .seed = seed, .untuned = true})));
  }
  EXPECT_LT(sum / kSeeds, 1.2);
  EXPECT_LT(sum, 0.85 * sum_of_fair);
}

TEST(OwnQueues, AJobKeepsItsBoundAndStopsWaitingForTrafficThatNeverPauses) {
  constexpr std::string_view kCubic = R"([[job]]
name = "tcp"
workers = ["a", "b"]
pattern = "pairs"
compute = "0ms"
burst = "1GB"
start = "1s"
policy = "tcp-cubic"
)";
  const JudgedRun played(in_own_queues(1, kCubic, {.untuned = true}));
  const JudgedRun fair(in_own_queues(1, kCubic, {.policy = LabPolicy::fair, .untuned = true}));
  EXPECT_EQ(played.figures.bounds.over_equal_share_bound, 0) << played.summary();
  EXPECT_LT(late_slowdown(played), 1.05 * late_slowdown(fair));
}

// Acks bunch up in a ring, so its best rate is too high, and each burst seems to share the link.
TEST(OwnQueues, ALoneRingDoesNotGoOnWaitingForNobody) {
  const auto ring = [](int larger_bursts, LabPolicy policy, uint64_t seed) {
    std::vector<std::string> sizes(300, R"("176KB")");
    std::fill_n(sizes.begin(), larger_bursts, R"("352KB")");
    const std::string text =
        fmt::format(R"(duration = "20s"
[fabric]
nic = "1Gbit"
buffer = "20ms"
timer_lateness = "50us"
links = [{{ between = ["a", "b"], rate = "50Mbit" }}]
[[job]]
name = "lone"
workers = ["a", "b"]
pattern = "ring"
compute = [{}]
burst = [{}]
jitter = "2ms"
)",
                    fmt::join(std::vector<std::string>(sizes.size(), R"("50ms")"), ","), fmt::join(sizes, ","));
    const JudgedRun played(parse_scenario(text, "lone.toml", {.policy = policy, .seed = seed, .untuned = true}));
    Duration sum{};
    for (const Burst& burst : bursts_of(played.run.bursts, 0).last(150)) sum += burst.end - burst.start;
    return to_seconds(sum);
  };
  for (const uint64_t seed : seeds(20)) {
    const int larger = seed % 2 == 0 ? 0 : 5;
    EXPECT_LT(ring(larger, LabPolicy::taketurns, seed), 1.1 * ring(larger, LabPolicy::fair, seed)) << seed;
  }
}

// A job that has always seemed alone waits once, for a part of its burst. A checkpoint must not be that burst.
TEST(OwnQueues, ALoneJobDoesNotFallSilentInACheckpoint) {
  constexpr std::string_view kText = R"(duration = "18s"
[fabric]
nic = "1Gbit"
buffer = "30ms"
links = [{ between = ["a", "b"], rate = "10Mbit" }]
[[job]]
name = "saver"
workers = ["a", "b"]
pattern = "pairs"
compute = ["200ms", "200ms", "200ms", "200ms", "200ms"]
burst = ["1MB", "1MB", "1MB", "1MB", "10MB"]
jitter = "2ms"
)";
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const JudgedRun played(parse_scenario(kText, "lone.toml", {.seed = seed, .untuned = true}));
    const Burst& checkpoint = played.run.bursts.at(4);
    EXPECT_LT(to_seconds(checkpoint.end - checkpoint.start), 1.1 * 8) << "seed " << seed;
  }
}

}  // namespace
}  // namespace taketurns
