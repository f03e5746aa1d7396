#include "launch/timeline.h"

#include <gtest/gtest.h>

#include "support/scenarios.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

TEST(Timeline, MarksWhereBurstsOverlap) {
  const Record bursts{{.job = 0, .start = 200ms, .end = 800ms}, {.job = 1, .start = 600ms, .end = 3s}};
  EXPECT_EQ(draw_timeline(two_switches("3s", pair_jobs(2)), bursts, 0s, 2s, {.columns = 27}),
            "  job0 ..####xx............\n"
            "  job1 ......xx############\n"
            "       0.0 s          2.0 s\n");
}

}  // namespace
}  // namespace taketurns
