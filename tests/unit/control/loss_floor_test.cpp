#include "control/loss_floor.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

#include "base/random.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Rate kCrawl = Rate::bits_per_second(3e6);

/// The mean pace over the crawl's, of a flow whose law only crawls. `loss` is given that ratio for each packet.
double gain_by_floor(const std::function<double(double)>& loss, Seconds queue = 1.5ms, Seconds trip = 2ms) {
  LossFloor floor;
  Random random(1);
  Bytes sent;
  for (Time now; now < Time(20s); sent += Bytes(1500)) {
    const Rate pace = std::max(kCrawl, floor.on_timing(now, kCrawl, trip, queue, 1));
    floor.on_outcome(1, random.chance(loss(pace / kCrawl)), now, now);
    now += Bytes(1500) / pace;
  }
  return sent / (kCrawl * 20s);
}

double at_any_pace(double) { return 0.3; }

TEST(LossFloor, LiftsAFlowWhoseLossDoesNotDependOnItsPace) { EXPECT_GT(gain_by_floor(at_any_pace), 15); }

TEST(LossFloor, IsWithdrawnIfItAddsToTheLoss) {
  EXPECT_LT(gain_by_floor([](double times) { return 1 - 0.7 / times; }), 1.5);
}

TEST(LossFloor, LeavesLightLossPolicersAndLongRoundTripsAlone) {
  EXPECT_LT(gain_by_floor([](double) { return 0.03; }), 1.01);
  EXPECT_LT(gain_by_floor(at_any_pace, 0ms), 1.01);
  EXPECT_LT(gain_by_floor(at_any_pace, 1.5ms, 20ms), 1.01);
}

}  // namespace
}  // namespace taketurns
