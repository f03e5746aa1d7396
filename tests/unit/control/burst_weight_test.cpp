#include "control/burst_weight.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

const Params kParams;

/// Of a job's first burst.
double weight_at(const BurstPosition& position) {
  BurstWeight weight(kParams);
  return std::max(weight.spend(position, {}), weight.floor(position.age, position.done + position.lead));
}

BurstPosition on_time(Seconds solo_time, double done) { return {.solo_time = solo_time, .done = done, .age = done}; }

/// The mean weight over time of a job that sends bursts of 5 ms, with this pause after each.
double mean_weight(Duration pause, int trunks = 1) {
  constexpr int kSteps = 100;
  constexpr Duration kSolo = 5ms;
  BurstWeight weight(kParams, trunks);
  Time now;
  double sum = 0;
  for (int burst = 0; burst < 20; ++burst, now += kSolo + pause) {
    weight.on_burst(now);
    sum = 0;
    for (int step = 0; step < kSteps; ++step)
      sum += weight.spend(on_time(kSolo, (step + 0.5) / kSteps), kSolo / kSteps);
  }
  return sum / kSteps;
}

TEST(BurstWeight, RisesAllAlongABurst) {
  double last = 0;
  for (int percent = 0; percent <= 100; ++percent) {
    const double weight = weight_at(on_time(60ms, percent / 100.0));
    EXPECT_GT(weight, last) << percent;
    last = weight;
  }
  EXPECT_GT(last, 10 * weight_at(on_time(60ms, 0)));
}

TEST(BurstWeight, LetsAShortBurstPassALongOne) {
  EXPECT_GT(weight_at(on_time(10ms, 0.5)), 5 * weight_at(on_time(1s, 0.5)));
}

TEST(BurstWeight, IsLowerForAFlowThatIsAheadOfItsJob) {
  BurstPosition ahead = on_time(60ms, 0.3);
  ahead.lead = 0.3;
  EXPECT_LT(weight_at(ahead), weight_at(on_time(60ms, 0.3)) / 3);
}

TEST(BurstWeight, OfAnOverdueBurstIsNearAFairFlowsWhateverItsSize) {
  for (const Duration solo_time : {1ms, 100ms, 100'000ms}) {
    EXPECT_GT(weight_at({.solo_time = solo_time, .age = 1}), kParams.flat_weight * 0.75);
  }
}

TEST(BurstWeight, GivesALongBurstNoHigherFloorForHavingWaited) {
  const BurstWeight weight(kParams);
  for (const double age : {0.5, 1.0, 2.0, 4.0}) EXPECT_LE(weight.floor(age, 0.1, 1), weight.floor(age, 0.1));
}

TEST(BurstWeight, NeverPassesItsLimit) {
  EXPECT_LT(weight_at({.solo_time = 1us, .done = 1, .age = 1e6}), kParams.max_weight);
}

// A job that pauses for long can afford its whole weight.
TEST(BurstWeight, IsRestrainedToTheIncomeOfAJobThatNeverPauses) {
  EXPECT_LT(mean_weight(0ms), 1.05 * kParams.income);
  EXPECT_GT(mean_weight(1s), 2 * mean_weight(0ms));
}

TEST(BurstWeight, OfAJobThatNeverPausesIsRestrainedOnALongPathToo) {
  EXPECT_LT(mean_weight(0ms, 4), 2.6 * kParams.income);
}

}  // namespace
}  // namespace taketurns
