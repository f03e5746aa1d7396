#include "control/route_check.h"

#include <gtest/gtest.h>

#include "control/drain.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// Returns how long a delay must swing between 70 and 150 us before a flow of 200 Gbit/s takes it for a route.
Seconds time_to_find_a_route() {
  LawView law{.elapsed = 100us, .level = 25us, .quiet_level = 25us, .peak = Rate::bits_per_second(200e9), .trunks = 2};
  RouteCheck check;
  int timings = 0;
  for (; timings < 10'000; ++timings) {
    law.least = timings % 10 == 0 ? 70us : 150us;
    if (check.find_standing_delay(law, law.elapsed / Drain::period(law))) break;
  }
  return timings * law.elapsed;
}

TEST(RouteCheck, TakesNoShortCollisionOnAFastLinkForARoute) {
  EXPECT_GT(time_to_find_a_route(), 20ms);
  EXPECT_LT(time_to_find_a_route(), 60ms);
}

}  // namespace
}  // namespace taketurns
