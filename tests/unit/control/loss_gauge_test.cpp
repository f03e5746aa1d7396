#include "control/loss_gauge.h"

#include <gtest/gtest.h>

#include <random>

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using enum LossGauge::Verdict;

class GaugedLoss : public testing::Test {
 protected:
  /// Sends packets at so many a second. Returns the part of them that was lost and not put down to a cable.
  double send(int packets, double rate, double loss, Seconds queue = {}) {
    double unexplained = 0;
    for (int packet = 0; packet < packets; ++packet) {
      now_ += from_seconds(1 / rate);
      gauge_.on_queue(queue, 200us, 1ms, Seconds(1 / rate));
      if (std::bernoulli_distribution(loss)(random_)) {
        unexplained += gauge_.on_lost(1, now_, now_);
      } else {
        gauge_.on_delivered(1, now_, now_);
      }
    }
    return unexplained / packets;
  }

  Params params_;
  LossGauge gauge_{params_};
  Time now_;
  std::mt19937 random_;
};

TEST_F(GaugedLoss, OfALightCableIsExcusedBehindAnyQueue) {
  send(3000, 1e4, 0.02);
  EXPECT_LT(send(10'000, 1e4, 0.02, 5ms), 0.005);
  EXPECT_EQ(gauge_.verdict(), none);
}

TEST_F(GaugedLoss, BehindOnlyTheLongestQueueIsAnOverflow) {
  send(3000, 1e4, 0);
  EXPECT_GT(send(10'000, 1e4, 0.3, 5ms), 0.28);
  EXPECT_EQ(gauge_.verdict(), none);
}

TEST_F(GaugedLoss, ThatSlowingDownCuresIsAPolicersUntilItHasLongBeenCalm) {
  send(500, 2e4, 0.5);
  send(500, 1e4, 0.01);
  EXPECT_EQ(gauge_.verdict(), policer);
  EXPECT_NEAR(gauge_.policer().value().rate(), 1e4, 2e3);
  send(30'000, 1e4, 0);
  EXPECT_EQ(gauge_.verdict(), none);
}

TEST_F(GaugedLoss, ThatOneAckReportsBehindAQueueIsAnOverflow) {
  send(100, 1e4, 0, 5ms);
  for (int packet = 0; packet < 200; ++packet) gauge_.on_lost(1, now_ + packet * 100us, now_ + 20ms);
  EXPECT_EQ(gauge_.verdict(), none);
}

TEST_F(GaugedLoss, ThatGoesOnBehindAStandingQueueWasNoPolicers) {
  send(500, 2e4, 0.5);
  ASSERT_EQ(gauge_.verdict(), policer);
  send(200, 1e4, 0.2, 5ms);
  EXPECT_EQ(gauge_.verdict(), none);
}

TEST_F(GaugedLoss, ThatOutlastsSlowingDownIsACablesUntilItEnds) {
  send(1000, 1e4, 0.3);
  EXPECT_NE(gauge_.verdict(), cable);
  send(1000, 1e3, 0.3);
  EXPECT_LT(send(5000, 1e4, 0.3), 0.02);
  EXPECT_EQ(gauge_.verdict(), cable);
  send(1000, 1e4, 0);
  EXPECT_EQ(gauge_.verdict(), none);
}

TEST_F(GaugedLoss, ThatGrowsWithTheRateWasNoCables) {
  send(100, 1e4, 0.3);
  send(1000, 1e3, 0.3);
  ASSERT_EQ(gauge_.verdict(), cable);
  send(1000, 1e5, 0.8);
  EXPECT_NE(gauge_.verdict(), cable);
}

// The late losses of a link that had slowed down can pass for a policer of a few packets a second.
TEST(Policer, LeavesAFlowEnoughPacketsToFindAHigherRate) { EXPECT_GT(Policer(2, 0).most_rate(), Policer::kLeastRate); }

}  // namespace
}  // namespace taketurns
