#include "control/path_buffer.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

class LearnedBuffer : public testing::Test {
 protected:
  void lose_behind(Seconds queue, int packets) {
    for (int trip = 0; trip < 100; ++trip) buffer_.on_queue(queue, 1);
    for (int packet = 0; packet < packets; ++packet) buffer_.on_lost();
    buffer_.on_overflow(Rate::bits_per_second(200e9));
  }

  PathBuffer buffer_{10ms};
};

TEST_F(LearnedBuffer, IsNotShortenedByPacketsThatWereOnlyOvertaken) {
  lose_behind(60us, 2);
  buffer_.on_spurious_loss();
  buffer_.on_spurious_loss();
  EXPECT_EQ(buffer_.length(), Seconds(10ms));
}

TEST_F(LearnedBuffer, StaysIfOneOfTheLossesWasReal) {
  lose_behind(60us, 2);
  buffer_.on_spurious_loss();
  EXPECT_NEAR(buffer_.length() / 60us, 1, 1e-6);
}

TEST_F(LearnedBuffer, RecoversFromAStrayLossThoughItKeepsTheQueueShort) {
  lose_behind(200us, 1);
  for (int step = 0; step < 100; ++step) buffer_.on_held_back(100ms);
  EXPECT_EQ(buffer_.length(), Seconds(10ms));
}

TEST_F(LearnedBuffer, StaysWhileItOverflowsNowAndThen) {
  for (int step = 0; step < 100; ++step) {
    lose_behind(200us, 1);
    buffer_.on_held_back(100ms);
    EXPECT_NEAR(buffer_.length() / 200us, 1, 1e-6);
  }
}

TEST_F(LearnedBuffer, KeepsAnEarlierOverflow) {
  lose_behind(200us, 1);
  lose_behind(60us, 1);
  buffer_.on_spurious_loss();
  EXPECT_NEAR(buffer_.length() / 200us, 1, 1e-6);
}

}  // namespace
}  // namespace taketurns
