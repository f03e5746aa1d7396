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

TEST(Attention, OnlyAWaitBlocks) {
  AttentionMeter meter;
  meter.poll(0);
  meter.wait_from_now_on();
  std::this_thread::sleep_for(300ms);
  EXPECT_TRUE(meter.read().has_callback);
  EXPECT_FALSE(meter.read().is_blocked);
  const AttentionMeter::Wait timed(meter, Operation::Counted::yes, Patience::limited);
  std::this_thread::sleep_for(300ms);
  EXPECT_FALSE(meter.read().is_blocked);
  const AttentionMeter::Wait wait(meter, Operation::Counted::no, Patience::endless);
  std::this_thread::sleep_for(300ms);
  EXPECT_TRUE(meter.read().is_blocked);
}

}  // namespace
}  // namespace taketurns::collective
