#include "stream/data_passage.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

class DataPassageTest : public testing::Test {
 protected:
  void wait(Duration time) { clock.advance(clock.now() + time); }

  Clock clock{Time(1h)};
  DataPassage passage{clock};
  LostData lost{clock.awake(), 1000};
};

TEST_F(DataPassageTest, CountsFromTheLastArrivalThatWasAsLarge) {
  for (const uint32_t datagram : {1500, 1000, 999, 40}) {
    wait(1s);
    passage.on_arrival(datagram);
  }
  EXPECT_EQ(passage.blocked_for(lost), 2s);
  EXPECT_EQ(passage.blocked_for({lost.first_sent, 9000}), 4s);
  EXPECT_EQ(passage.blocked_for({clock.awake(), 1000}), 0s);
}

TEST_F(DataPassageTest, DoesNotCountWhileOnlySmallerDatagramsAreTried) {
  wait(100ms);
  passage.on_loss(1000);
  wait(2s);
  passage.on_arrival(999);
  EXPECT_EQ(passage.blocked_for(lost), 100ms);
  passage.on_loss(1000);
  EXPECT_EQ(passage.blocked_for(lost), 2100ms);
}

TEST_F(DataPassageTest, TakesTheLossOfWholeLinesForATryOnlyIfNoneArrive) {
  for (const uint32_t arriving : {40, 990}) {
    lost.first_sent = clock.awake();
    passage.on_loss(1000);
    wait(2s);
    passage.on_loss(990);
    wait(1ms);
    passage.on_arrival(arriving);
    EXPECT_EQ(passage.blocked_for(lost), arriving == 40 ? 2s : 0s);
  }
}

TEST_F(DataPassageTest, AddsUpTheTimeBetweenPauses) {
  for (int grant = 1; grant <= 3; ++grant) {
    wait(1s);
    passage.set_paused(true);
    wait(10s);
    passage.set_paused(true);
    wait(10s);
    EXPECT_EQ(passage.blocked_for(lost), grant * 1s);
    passage.set_paused(false);
  }
}

TEST_F(DataPassageTest, CountsAPauseOnceTheNextTryHasFailed) {
  passage.set_paused(true);
  wait(10s);
  passage.set_paused(false);
  lost.paused_by_last = passage.paused_for();
  passage.set_paused(true);
  wait(5s);
  EXPECT_EQ(passage.blocked_for(lost), 10s);
  passage.on_arrival(1000);
  wait(5s);
  EXPECT_EQ(passage.blocked_for(lost), 0s);
}

}  // namespace
}  // namespace taketurns
