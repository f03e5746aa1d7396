#include "control/starvation_watch.h"

#include <gtest/gtest.h>

#include <functional>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Seconds kLevel = 50us;
constexpr Duration kStep = 50us;

struct Waiting {
  Seconds budget = 10ms;
  double share = 0.02;
  std::function<Seconds(Duration)> queue;

  /// How much of 60 ms counts as starvation at their end.
  double part_starved() const {
    constexpr Duration kTime = 60ms;
    const Params params;
    StarvationWatch watch(params, budget, 1);
    for (Duration time{}; time < kTime; time += kStep) {
      const GuardSample sample{.now = Time(time),
                               .elapsed = kStep,
                               .served = share * kStep,
                               .queue = queue(time),
                               .rest = 2 * kStep,
                               .level = kLevel,
                               .solo_time = kTime};
      watch.on_sample(sample, {.knows_rate = true});
    }
    return watch.starved_for() / kTime;
  }
};

/// Rises from a fifth of `top` to all of it in each `period`.
auto sawtooth(Seconds top, Duration period) {
  return [=](Duration time) { return top * (0.2 + 0.8 * (Seconds(time % period) / period)); };
}

TEST(StarvationWatch, CountsTimeBehindAHighQueueThatNeverFalls) {
  EXPECT_GT((Waiting{.queue = [](Duration time) { return 2ms + time / 100; }}.part_starved()), 0.8);
}

TEST(StarvationWatch, BarelyCountsTheShortQueueOfOneBurst) {
  EXPECT_LT((Waiting{.queue = [](Duration) { return kLevel; }}.part_starved()), 0.05);
}

TEST(StarvationWatch, DoesNotCountWhileTheFlowHasAFairShare) {
  EXPECT_EQ((Waiting{.share = 0.5, .queue = [](Duration) { return 2ms; }}.part_starved()), 0);
}

TEST(StarvationWatch, StartsAgainAtEachDip) { EXPECT_LT((Waiting{.queue = sawtooth(3ms, 10ms)}.part_starved()), 0.2); }

TEST(StarvationWatch, CountsThroughTheDipsOfAShallowBufferThatIsMostlyFull) {
  EXPECT_GT((Waiting{.budget = 1ms, .queue = sawtooth(1ms, 10ms)}.part_starved()), 0.5);
  EXPECT_LT((Waiting{.budget = 1ms, .queue = sawtooth(500us, 10ms)}.part_starved()), 0.2);
}

}  // namespace
}  // namespace taketurns
