#include "control/level.h"

#include <gtest/gtest.h>

#include <cmath>

#include "base/nic_rate.h"
#include "support/known_fault.h"
#include "taketurns/settings.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

const Params kParams;
constexpr Rate kGigabit = Rate::bits_per_second(1e9);
constexpr Seconds kNoise = 150us;
constexpr double kRounding = 1 - 1e-9;  // For bids that are equal.

/// The rate that a flow of weight 1 takes behind a queue of 1 ms.
Rate bid(Level& level, Rate best, Seconds noise) {
  return best * std::pow(level.at(best, noise) / 1ms, kParams.steepness);
}

TEST(Level, GivesAFasterQuietHostNoLargerBid) {
  Level slow(kParams, kGigabit / 4, true);
  Level fast(kParams, kGigabit, true);
  EXPECT_LE(bid(fast, kGigabit, {}), bid(slow, kGigabit / 4, {}));
}

TEST(Level, IsLongerThanTheNoise) { EXPECT_GT(Level(kParams, kGigabit * 25, true).at(kGigabit * 25, kNoise), kNoise); }

TEST(Level, DoesNotLowerTheBidOfANoisyHostThatHasMeasuredOnlyItsShare) {
  Level unstated(kParams, kUnknownNicRate, false);
  EXPECT_GE(bid(unstated, kGigabit / 4, kNoise), bid(unstated, kGigabit, kNoise) * kRounding);
  Level stated(kParams, kGigabit * 100, true);
  EXPECT_GE(bid(stated, kGigabit * 5, kNoise), bid(stated, kGigabit * 25, kNoise) * kRounding);

  // A host that has measured more than the common rate does bid more.
  const double part = bid(unstated, kGigabit / 4, kNoise) / bid(unstated, kGigabit * 2, kNoise);
  EXPECT_GE(part, 0.75 * kRounding);
  expect_known_fault(part < 1, "a host that has measured 250 Mbit/s bids less than one that has measured 2 Gbit/s");
}

TEST(Level, GivesAFlowInACrowdOnASlowLinkTheBidOfOneThatHasHadTheLink) {
  Level level(kParams, kUnknownNicRate, false);
  EXPECT_GE(bid(level, kGigabit / 50, kNoise), bid(level, kGigabit / 10, kNoise) * kRounding);
}

TEST(Level, StaysWithinTheBufferOnAPathFarSlowerThanTheNic) {
  EXPECT_LT(Level(kParams, kGigabit * 100, true).at(kGigabit / 10, kNoise), Settings().queue_budget / 3);
}

TEST(Level, GivesSlowNoisyHostsOneBidWhateverTheyState) {
  Level unstated(kParams, kUnknownNicRate, false);
  const Rate common = bid(unstated, kGigabit / 5, kNoise);
  for (const Rate nic : {kGigabit / 5, kGigabit, kGigabit * 25}) {
    Level stated(kParams, nic, true);
    EXPECT_NEAR(bid(stated, kGigabit / 5, kNoise) / common, 1, 0.01);
  }
}

}  // namespace
}  // namespace taketurns
