#include "baselines/cubic.h"

#include <gtest/gtest.h>

#include <cmath>

namespace taketurns::baselines {
namespace {

using namespace std::chrono_literals;

/// Each packet of each round trip is acknowledged by itself.
double after(WindowGrowth& growth, double window, Time from, Duration time, Duration round_trip) {
  for (Time now = from; now < from + time; now += round_trip) {
    for (int left = static_cast<int>(window); left > 0; --left) window = growth.grow(window, 1, now);
  }
  return window;
}

TEST(Reno, HalvesAndThenAddsAPacketEachRoundTrip) {
  Reno reno;
  EXPECT_NEAR(after(reno, reno.cut(200), Time(), 50ms, 1ms), 150, 1);
}

TEST(Cubic, OnShortRoundTripsGrowsAsFastAsMatchesReno) {
  Cubic cubic;
  EXPECT_NEAR(after(cubic, cubic.cut(200), Time(), 100ms, 1ms), 140 + 53, 2);
}

TEST(Cubic, OnLongRoundTripsRegainsItsPeakAtTheTimeOfTheCurve) {
  Cubic cubic;
  const Duration plateau = from_seconds(std::cbrt(1000 * 0.3 / 0.4));
  const double halfway = after(cubic, cubic.cut(1000), Time(), plateau / 2, 100ms);
  EXPECT_NEAR(halfway, 1000 - 300.0 / 8, 6);
  // A pause does not count toward it.
  cubic.skip(1h);
  EXPECT_NEAR(after(cubic, halfway, Time(1h + plateau / 2), plateau / 2, 100ms), 1000, 2);
}

}  // namespace
}  // namespace taketurns::baselines
