#include "engine/cork.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// Makes sends of 1 KB, and returns how many were held.
int send(Cork& cork, Time& now, int count, Duration gap) {
  int held = 0;
  for (int i = 0; i < count; ++i) {
    now += gap;
    cork.is_in_run(gap) && cork.hold(now, 1000) ? void(++held) : cork.on_released();
  }
  return held;
}

TEST(Cork, HoldsOnlyCallsThatComeBackToBack) {
  Cork cork;
  Time now;
  EXPECT_EQ(send(cork, now, 8, 1us), 0);
  EXPECT_EQ(send(cork, now, 20, 1us), 20);
  EXPECT_EQ(send(cork, now, 100, 20us), 0);
}

TEST(Cork, ALongRunEarnsALongerHoldUntilItsFirstGap) {
  Cork cork;
  Time now;
  send(cork, now, 20, 1us);
  EXPECT_EQ(cork.max_hold(), 110us);
  send(cork, now, 10'000, 1us);
  EXPECT_EQ(cork.max_hold(), 500us);
  send(cork, now, 1, 20us);
  EXPECT_EQ(cork.max_hold(), 100us);
}

}  // namespace
}  // namespace taketurns
