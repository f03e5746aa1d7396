#include "control/peak_rate.h"

#include <gtest/gtest.h>

#include <cmath>

namespace taketurns {
namespace {

class Peak : public testing::Test {
 protected:
  static constexpr double kLink = 125e6;

  void deliver(double size, double rate, bool has_queue, bool is_searching = false) {
    const auto packets = static_cast<int>(std::ceil(size / 1500));
    for (int packet = 0; packet < packets; ++packet) {
      now_ += 1500 / rate;
      peak_.on_received(1500);
      peak_.on_sample({now_, now_, 100e-6, 24'000, has_queue, is_searching, has_several_links_});
    }
  }

  void pause() {
    now_ += 0.1;
    peak_.on_pause();
    peak_.on_new_burst();
  }

  void pass_a_shaper(bool is_searching) {
    deliver(128e3, 7 * kLink, false, is_searching);
    deliver(1e6, kLink, true, is_searching);
    pause();
  }

  PeakRate peak_;
  double now_ = 0;
  bool has_several_links_ = false;
};

TEST_F(Peak, IsNotFooledByAShapersBucket) {
  for (int burst = 0; burst < 5; ++burst) pass_a_shaper(false);
  EXPECT_NEAR(peak_.get() / kLink, 1, 0.01);
}

TEST_F(Peak, ForgetsABucketThatItBelievedAtFirst) {
  pass_a_shaper(true);
  EXPECT_GT(peak_.get(), 2 * kLink);
  for (int burst = 0; burst < 5; ++burst) pass_a_shaper(false);
  EXPECT_NEAR(peak_.get() / kLink, 1, 0.05);
}

TEST_F(Peak, IsNotFooledByOneLinksBucketWhileAnotherHasAQueue) {
  has_several_links_ = true;
  deliver(128e3, 7 * kLink, false, /*is_searching=*/true);
  for (int round = 0; round < 10; ++round) {
    deliver(1e6, kLink, true);
    deliver(64e3, 7 * kLink, true);
  }
  EXPECT_LT(peak_.get(), 1.5 * kLink);
}

TEST_F(Peak, FindsARateThatLastsWithoutAQueue) {
  deliver(500e3, kLink, false);
  EXPECT_NEAR(peak_.get() / kLink, 1, 0.01);
}

// A flow whose NIC is no faster than the link meets no queue until others come.
TEST_F(Peak, DoesNotTakeACrowdForASlowerPath) {
  deliver(1e6, kLink, false, /*is_searching=*/true);
  for (int burst = 0; burst < 20; ++burst) {
    pause();
    deliver(1e6, kLink / 10, true);
  }
  EXPECT_NEAR(peak_.get() / kLink, 1, 0.01);
}

TEST_F(Peak, ForgetsTheRateOfALinkThatHasBecomeSlower) {
  deliver(1e6, kLink, false);
  for (int packet = 0; packet < 500; ++packet) {
    peak_.on_overflowed(1500);
    deliver(1500, kLink / 25, true);
  }
  EXPECT_LT(peak_.get(), kLink / 10);
}

TEST_F(Peak, IsKeptThroughTheLossThatTcpCauses) {
  deliver(1e6, kLink, false);
  for (int round = 0; round < 100; ++round) {
    peak_.on_overflowed(1500);
    deliver(30'000, kLink / 25, true);
  }
  EXPECT_NEAR(peak_.get() / kLink, 1, 0.01);
}

TEST_F(Peak, IsKeptThroughHeavyLossWhileTheFlowWaitsForItsTurn) {
  for (int burst = 0; burst < 10; ++burst) {
    deliver(1e6, kLink, true);
    for (int round = 0; round < 200; ++round) {
      peak_.on_overflowed(1500);
      deliver(7500, kLink / 25, true);
    }
    EXPECT_NEAR(peak_.get() / kLink, 1, 0.01);
  }
}

TEST_F(Peak, MeasuresNothingAcrossAPause) {
  for (int burst = 0; burst < 20; ++burst) {
    deliver(15'000, kLink, true);
    pause();
  }
  EXPECT_EQ(peak_.get(), 0);
}

}  // namespace
}  // namespace taketurns
