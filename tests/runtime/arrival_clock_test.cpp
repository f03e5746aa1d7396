#include "runtime/arrival_clock.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLead = 1000h;

TEST(ArrivalClock, KeepsItsLeadThroughASlowReading) {
  ArrivalClock clock;
  clock.compare_clocks(Time(5s), kLead + 5s, Time(5s));
  clock.compare_clocks(Time(6s), kLead + 6s, Time(6s + 3ms));
  EXPECT_EQ(clock.arrival_of(kLead + 5900ms), Time(5900ms));
}

TEST(ArrivalClock, DistrustsStampsFromBeforeTheWallClockWasSet) {
  for (const Duration step : {1s, -1s}) {
    ArrivalClock clock;
    clock.compare_clocks(Time(5s), kLead + 5s, Time(5s));
    clock.on_socket_empty(Time(5s));
    clock.compare_clocks(Time(5010ms), kLead + step + 5010ms, Time(5010ms));
    EXPECT_EQ(clock.arrival_of(kLead + 5001ms), Time(5010ms));
    EXPECT_EQ(clock.arrival_of(kLead + step + 5009ms), Time(5009ms));
  }
}

}  // namespace
}  // namespace taketurns
