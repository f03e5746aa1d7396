#include "group/attention.h"

#include <gtest/gtest.h>

#include <thread>

namespace taketurns::collective {
namespace {

using namespace std::chrono_literals;

TEST(Attention, RareGlancesAreNoWait) {
  AttentionMeter meter;
  meter.poll(0);
  std::this_thread::sleep_for(300ms);
  meter.poll(0);
  EXPECT_EQ(meter.read().waited, 0s);
}

TEST(Attention, UncountedPollsCountOnlyForTheLog) {
  AttentionMeter meter;
  for (int poll = 0; poll < 1000 && meter.read().waited_at_all == 0s; ++poll) meter.poll(0, Operation::Counted::no);
  EXPECT_GT(meter.read().waited_at_all, 0s);
  EXPECT_EQ(meter.read().waited, 0s);
}

TEST(Attention, AWaitWithItsOwnLimitCountsOnlyForTheLog) {
  AttentionMeter meter;
  for (int slice = 0; slice < 2; ++slice) {
    const AttentionMeter::Wait wait(meter, Operation::Counted::no);
    std::this_thread::sleep_for(10ms);
  }
  const Attention after = meter.read();
  EXPECT_EQ(after.waited, 0s);
  EXPECT_GE(after.waited_at_all, 20ms);
  EXPECT_EQ(meter.read().waited_at_all, after.waited_at_all);
}

}  // namespace
}  // namespace taketurns::collective
