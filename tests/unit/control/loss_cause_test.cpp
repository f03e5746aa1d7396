#include "control/loss_cause.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Bytes kPacket{1500};

class CauseOfLoss : public testing::Test {
 protected:
  struct Loss {
    double behind_short_queue;
    double behind_long_queue;
    bool is_spurious = false;
  };

  /// The queue is short for a fifth of the packets. Returns the part of them after which the cable was blamed.
  double blamed_part(const Loss& loss, int packets = 50'000) {
    double blamed = 0;
    for (int packet = 0; packet < packets; ++packet) {
      const bool is_short = packet % 200 < 40;
      cause_.on_queue(is_short ? 50us : 200us, 0.1);
      const bool is_lost = random_.chance(is_short ? loss.behind_short_queue : loss.behind_long_queue);
      is_lost ? cause_.on_lost(kPacket) : cause_.on_received(kPacket);
      if (is_lost && loss.is_spurious) cause_.on_spurious_loss(kPacket);
      blamed += cause_.is_cable() ? 1 : 0;
    }
    return blamed / packets;
  }

  LossCause cause_;
  Random random_{1};
};

TEST_F(CauseOfLoss, IsACableIfTheQueueMakesNoDifference) {
  blamed_part({0.01, 0.01});
  EXPECT_GT(blamed_part({0.01, 0.01}), 0.99);
}

TEST_F(CauseOfLoss, IsNoCableIfLongQueuesLoseFarMore) { EXPECT_EQ(blamed_part({0.001, 0.02}), 0); }

TEST_F(CauseOfLoss, IsNoCableIfTheLossIsHeavy) { EXPECT_EQ(blamed_part({0.15, 0.15}), 0); }

TEST_F(CauseOfLoss, IsNoCableIfThePacketsWereOnlyOvertaken) { EXPECT_EQ(blamed_part({0.01, 0.01, true}), 0); }

TEST_F(CauseOfLoss, SoonShowsAnOverflowBehindABadCable) {
  blamed_part({0.01, 0.01});
  blamed_part({0.01, 0.1}, 5000);
  EXPECT_EQ(blamed_part({0.01, 0.1}), 0);
}

}  // namespace
}  // namespace taketurns
