#include "sockets/arrival_clock.h"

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

TEST(ArrivalClock, TakesABetterReadingForNoStep) {
  ArrivalClock clock;
  clock.compare_clocks(Time(5s), kLead + 5s, Time(5s + 3ms));
  clock.compare_clocks(Time(6s), kLead + 6s, Time(6s));
  EXPECT_EQ(clock.arrival_of(kLead + 5900ms), Time(5900ms));
}

TEST(ArrivalClock, DistrustsStampsFromBeforeTheWallClockWasSet) {
  for (const Duration step : std::initializer_list<Duration>{1s, 20ms, 50us, -1s}) {
    ArrivalClock clock;
    clock.compare_clocks(Time(5s), kLead + 5s, Time(5s));
    clock.compare_clocks(Time(5010ms), kLead + step + 5010ms, Time(5010ms));
    EXPECT_EQ(clock.arrival_of(kLead + 5001ms), Time(5010ms));
    // Another socket is read later, and still holds a datagram from before.
    clock.compare_clocks(Time(5020ms), kLead + step + 5020ms, Time(5020ms));
    EXPECT_EQ(clock.arrival_of(kLead + 5009ms), Time(5020ms));
    EXPECT_EQ(clock.arrival_of(kLead + step + 5019ms), Time(5019ms));
  }
}

}  // namespace
}  // namespace taketurns
