#include "control/host_noise.h"

#include <gtest/gtest.h>

#include "promises/judged_run.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Rate kRate = Rate::bits_per_second(1e9);
constexpr Bytes kPacket{1500};
constexpr Duration kGap = 12us;  // Between packets at that rate.

/// After packets at the full rate, the nth of which is delayed by `delay(n)`.
Seconds allowance_after(const auto& delay) {
  const Params params;
  HostNoise noise(params);
  for (int packet = 1; packet < 5000; ++packet) {
    const Duration gap = kGap + delay(packet) - delay(packet - 1);
    noise.on_sample({.sent = Time(packet * kGap), .batch = kPacket, .queueing = delay(packet), .arrival_gap = gap},
                    kRate, kGap);
  }
  return params.noise_in_jitters * noise.mean_hold();
}

TEST(HostNoise, CoversTheWaitOfAHostThatTakesPacketsInBunches) {
  EXPECT_GT(allowance_after([](int packet) { return (9 - packet % 10) * kGap; }), 9 * kGap);
}

TEST(HostNoise, IgnoresAQueueThatSwings) {
  EXPECT_LT(allowance_after([](int packet) { return std::abs(packet % 2000 - 1000) * kGap / 4; }), 1us);
}

// A burst is 23% of an iteration, so a fifth less rate would cost 6%.
TEST(HostNoise, RandomJitterIsNotMistakenForAQueue) {
  for (const int jobs : {1, 4}) {
    const JudgedRun played(like_jobs(jobs, "20s", R"(delay_jitter = "300us")"));
    EXPECT_LT(played.slowdown(), 1.05) << played.summary();
    EXPECT_EQ(played.figures.bounds.over_replay_bound, 0) << played.summary();
  }
}

}  // namespace
}  // namespace taketurns
