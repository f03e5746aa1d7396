#include "launch/health.h"

#include <gmock/gmock.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

constexpr Duration kBuffer = 10ms;

Health with_late_deliveries(int in_a_thousand, double busy_cores) {
  Health health{.slow = 2, .cores = 10, .worker_cores = busy_cores, .machine_busy = busy_cores / 10};
  for (int index = 0; index < 1000; ++index) health.fabric.lateness.add(index < in_a_thousand ? 3ms : 100us);
  health.fabric.delivered = 1000;
  return health;
}

TEST(Health, RareStallsAreTrusted) { EXPECT_FALSE(judge(with_late_deliveries(5, 3), kBuffer)); }

TEST(Health, ASaturatedMachineIsToldASlowThatWouldUnloadIt) {
  const auto overload = judge(with_late_deliveries(300, 9.9), kBuffer);
  ASSERT_TRUE(overload);
  EXPECT_EQ(overload->slow_needed, 4);
  EXPECT_THAT(overload->warning, testing::AllOf(HasSubstr("--slow 4"), Not(HasSubstr("Other programs"))));
}

TEST(Health, OtherProgramsAreBlamedWhenTheRunWasLight) {
  Health health = with_late_deliveries(300, 1);
  health.machine_busy = 1;
  const auto overload = judge(health, kBuffer);
  ASSERT_TRUE(overload);
  EXPECT_GE(overload->slow_needed, 6);  // Which brings 3 ms within the tolerance.
  EXPECT_THAT(overload->warning, HasSubstr("Other programs"));
}

TEST(Health, TimersThatAreLateOnlyWhenManyBurstsMeetMakeARunUntrusted) {
  const auto with_late_timers = [](int in_a_thousand, Duration late) {
    Health health = with_late_deliveries(0, 6.6);
    for (int index = 0; index < 1000; ++index) health.worker_timers.add(index < in_a_thousand ? late : 150us);
    return judge(health, kBuffer);
  };
  EXPECT_FALSE(with_late_timers(5, 3ms));
  EXPECT_FALSE(with_late_timers(100, 400us));
  const auto overload = with_late_timers(20, 850us);
  ASSERT_TRUE(overload);
  EXPECT_EQ(overload->slow_needed, 3);
  EXPECT_THAT(overload->warning, HasSubstr("1% of the workers' timers"));
}

TEST(Health, LateTimersOrKernelDropsAloneMakeARunUntrusted) {
  Health health = with_late_deliveries(0, 1);
  health.fabric.overflowed = 10;
  EXPECT_THAT(judge(health, kBuffer).value().warning, HasSubstr("rmem_max"));
  health.fabric.overflowed = 0;
  health.worker_timers.add(5ms);
  EXPECT_THAT(judge(health, kBuffer).value().warning, HasSubstr("timers"));
}

TEST(Health, ALapseAloneMakesARunUntrusted) {
  Health health = with_late_deliveries(0, 1);
  health.lapses = {{2s, 5s}};
  EXPECT_THAT(judge(health, kBuffer).value().warning, HasSubstr("suspended or held up from 2.000 s to 5.000 s"));
}

TEST(Health, SlowMakesUpForLongEventsButHidesNoSuspension) {
  EXPECT_FALSE(is_lapse(60ms, 1, false));
  EXPECT_TRUE(is_lapse(300ms, 1, true));
  EXPECT_FALSE(is_lapse(150ms, 20, true));
  EXPECT_TRUE(is_lapse(150ms, 20, false));
}

}  // namespace
}  // namespace taketurns
