#include "control/claim.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

constexpr double kNearFull = 0.6;

/// The queue after the claim has followed it for many round trips, beside others who keep `others` in it.
double settle(Claim& claim, double others) {
  for (int trip = 0; trip < 200; ++trip) claim.follow(others + claim.window(), kNearFull - others - claim.window(), 1);
  return others + claim.window();
}

TEST(Claim, AQuestionLiftsTheQueueToARollCallWithoutOverflow) {
  for (const double others : {0.1, 0.3, 0.55}) {
    Claim claim;
    claim.ask(kNearFull - others);
    EXPECT_LT(others + claim.window(), 0.9);
    const double queue = settle(claim, others);
    EXPECT_GT(queue, kNearFull);
    EXPECT_LT(queue, 0.9);
  }
}

TEST(Claim, AQuestionAddsNothingToAFullQueue) {
  Claim claim;
  claim.ask(kNearFull - 0.95);
  EXPECT_EQ(claim.window(), 0);
}

TEST(Claim, AShareBeginsSmallInAFullQueueAndLeavesRoomAtItsLargest) {
  Claim claim;
  claim.take_share(kNearFull - 0.9);
  EXPECT_LT(claim.window(), 0.25);
  const double largest = settle(claim, 0);
  EXPECT_GT(largest, 0.5);
  EXPECT_LT(largest, 0.8);
}

TEST(Claim, LossCutsAShareAndTheNextBurstRemembers) {
  Claim claim;
  claim.take_share(kNearFull);
  const double whole = claim.window();
  claim.on_lost(1);
  const double cut = claim.window();
  EXPECT_LT(cut, whole);
  claim.on_burst();
  EXPECT_EQ(claim.window(), 0);
  claim.take_share(kNearFull);
  EXPECT_GT(claim.window(), cut);
  EXPECT_LT(claim.window(), whole);
}

}  // namespace
}  // namespace taketurns
