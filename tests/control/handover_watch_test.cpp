#include "control/handover_watch.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

/// How many handovers it sees in a queue that stays so for so many budgets.
int watch(HandoverWatch& handovers, double queue, int budgets, double length) {
  int seen = 0;
  for (int sample = 0; sample < 10 * budgets; ++sample) seen += handovers.on_queue(queue, 0.1, length) ? 1 : 0;
  return seen;
}

TEST(HandoverWatch, AQueueThatFallsByMoreThanHalfShowsOne) {
  HandoverWatch handovers;
  EXPECT_EQ(watch(handovers, 0.4, 3, 6), 0);
  EXPECT_EQ(watch(handovers, 0.15, 3, 6), 1);
}

TEST(HandoverWatch, ASawtoothFromOverflowShowsNone) {
  HandoverWatch handovers;
  for (int tooth = 0; tooth < 5; ++tooth) EXPECT_EQ(watch(handovers, 1, 3, 6) + watch(handovers, 0.3, 3, 6), 0);
}

TEST(HandoverWatch, ALongBurstOverlooksABriefDip) {
  HandoverWatch handovers;
  watch(handovers, 0.4, 30, 60);
  EXPECT_EQ(watch(handovers, 0, 1, 60) + watch(handovers, 0.4, 30, 60), 0);
  EXPECT_EQ(watch(handovers, 0.15, 30, 60), 1);
}

}  // namespace
}  // namespace taketurns
