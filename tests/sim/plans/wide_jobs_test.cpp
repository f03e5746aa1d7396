#include "plans/wide_jobs.h"

#include <gtest/gtest.h>

namespace taketurns::collective {
namespace {

// No Ack tells one sender of another. If each goes by its own progress, these run at 1.4.
TEST(WideJobs, OfSendersThatReceiveNothingTakeTurns) {
  constexpr Rate kRate = Rate::bits_per_second(2e9);
  const WideOutcome outcome = play_wide_jobs({
      .cluster = {.nic_rate = kRate, .states_rate = false, .buffer = 6ms, .uplink_rate = kRate},
      .hosts = 16,
      .width = 16,
      .burst = 0.06,
      .iterations = 12,
      .pairs = true,
      .has_racks = true,
  });
  EXPECT_LT(outcome.settled_slowdown, 1.1);
}

}  // namespace
}  // namespace taketurns::collective
