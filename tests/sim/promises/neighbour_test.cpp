// Beside a neighbour that fills buffers and never pauses, and in the crowds of Taketurns flows that look like one.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "promises/judged_run.h"
#include "promises/miss_count.h"
#include "promises/seeds.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

/// Jobs with 60 ms bursts on one link, and hosts as noisy as real ones.
Scenario crowd(int jobs, std::string_view buffer, uint64_t seed, std::string_view more = "") {
  const std::string fabric = fmt::format("buffer = \"{}\"\ntimer_lateness = \"30us\"\ndelay_jitter = \"15us\"", buffer);
  return like_jobs(jobs, "5s", fabric, more, {.seed = seed});
}

constexpr std::string_view kNeighbour = R"([[job]]
name = "neighbour"
workers = ["a", "b"]
pattern = "pairs"
compute = "0ms"
burst = "60MB"
policy = "mltcp"
)";

struct Buffer {
  const char* size;
  double max_part_over;  // Of the bursts of all seeds.
};

std::ostream& operator<<(std::ostream& out, const Buffer& buffer) { return out << buffer.size; }

class NeighbourOnBuffer : public testing::TestWithParam<Buffer> {};

// A burst can break the bound while it finds out that the queue is a neighbour's. So this is expected to fail,
// and the limits only keep the fault from growing.
TEST_P(NeighbourOnBuffer, BothSidesKeepTheirShare) {
  MissCount misses;
  const auto play = [&](int jobs, uint64_t seed) { return JudgedRun(crowd(jobs, GetParam().size, seed, kNeighbour)); };
  for (const int jobs : {1, 4}) {
    for (const uint64_t seed : seeds()) {
      const JudgedRun judged = play(jobs, seed);
      EXPECT_LE(judged.worst_job_over_equal_share(), kShareBound) << judged.summary();
      EXPECT_LT(judged.figures.bounds.own_policy_worst_over_equal_share, 2) << judged.summary();
      misses.add(judged);
    }
  }
  misses.check(GetParam().max_part_over);
  for (const int jobs : {1, 4}) {
    for (const uint64_t seed : further_seeds()) misses.add(play(jobs, seed));
  }
  misses.expect_at_most(GetParam().max_part_over);
}

INSTANTIATE_TEST_SUITE_P(, NeighbourOnBuffer,
                         testing::Values(Buffer{"1ms", 0.001}, Buffer{"4ms", 0.004}, Buffer{"16ms", 0.025}),
                         testing::PrintToStringParamName());

TEST(Neighbour, AnOverloadOfTaketurnsFlowsIsNotMistakenForOne) {
  for (const uint64_t seed : seeds(30)) {
    const sim::Playback playback = sim::play(crowd(8, "10ms", seed));
    EXPECT_LT(playback.ports[0].overflowed, playback.ports[0].packets / 50) << "seed " << seed;
  }
}

}  // namespace
}  // namespace taketurns
