#include "platform/overload.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

TEST(Overload, ComesOnlyFromLongAbsencesInARowAndSoonEnds) {
  Overload overload;
  Time now;
  for (const Duration length : {5000ms, 5ms, 5ms}) {
    overload.on_absence(length, now += length);
    EXPECT_EQ(overload.patience(now), 0s);
  }
  overload.on_absence(50ms, now += 1s);
  EXPECT_EQ(overload.patience(now), 0s);
  overload.on_absence(60ms, now += 70ms);
  EXPECT_EQ(overload.patience(now), 200ms);
  EXPECT_EQ(overload.patience(now + 200ms), 0s);
}

}  // namespace
}  // namespace taketurns
