#include "control/trust.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

Trust after_a_stranger() {
  Trust trust;
  trust.on_stranger();
  return trust;
}

TEST(Trust, AStrangerEndsAllPatienceAtOnce) {
  Trust trust;
  for (int call = 0; call < 10; ++call) trust.on_own_kind(false);
  EXPECT_GT(trust.patience(1), 10 * Trust().patience(1));
  trust.on_stranger();
  EXPECT_TRUE(trust.is_wary());
  EXPECT_LT(trust.patience(4), Trust().patience(1));
}

TEST(Trust, AQueueThatOthersLeftHighNeverMakesAFlowWary) {
  Trust trust;
  trust.on_own_kind(false);
  for (int call = 0; call < 100; ++call) trust.on_queue_held();
  trust.on_still_held(1000);
  EXPECT_EQ(trust.patience(1), Trust().patience(1));
  EXPECT_FALSE(trust.is_wary());
}

TEST(Trust, ALongPathIsMorePatient) { EXPECT_GT(Trust().patience(3), 2 * Trust().patience(1)); }

TEST(Trust, AWaryFlowTakesNoFallOfTheQueueForATurn) {
  Trust trust = after_a_stranger();
  for (int fall = 0; fall < 100; ++fall) trust.on_handover(1);
  EXPECT_TRUE(trust.is_wary());
}

TEST(Trust, BurstsThatNeverStarveEndTheWariness) {
  Trust starved = after_a_stranger();
  Trust free = after_a_stranger();
  for (int burst = 0; burst < 10; ++burst) {
    starved.on_burst_ended(1);
    free.on_burst_ended(0);
  }
  EXPECT_TRUE(starved.is_wary());
  EXPECT_FALSE(free.is_wary());
}

TEST(Trust, AStrangerHeardTwiceLimitsItForAWhile) {
  Trust limited = after_a_stranger();
  limited.on_stranger();
  Trust plain;
  for (int call = 0; call < 10; ++call) {
    limited.on_own_kind(false);
    plain.on_own_kind(false);
  }
  EXPECT_LT(limited.patience(1), plain.patience(1) / 4);
  for (int burst = 0; burst < 200; ++burst) limited.on_burst_ended(0);
  EXPECT_EQ(limited.patience(1), plain.patience(1));
}

}  // namespace
}  // namespace taketurns
