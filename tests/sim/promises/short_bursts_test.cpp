// The audit's bound has a term for one switch buffer's delay, which matters only to short bursts.
#include <gtest/gtest.h>

#include "judged_run.h"
#include "support/known_fault.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

constexpr std::string_view kShortJob = R"([[job]]
name = "short"
workers = ["a", "b"]
pattern = "pairs"
compute = "37ms"
burst = "10KB"
)";

TEST(ShortBursts, OpenBugNeedTheBuffersDelayOnTopOfTheirBound) {
  const JudgedRun played(like_jobs(3, "10s", "", kShortJob));
  EXPECT_EQ(played.figures.bounds.over_equal_share_bound, 0U) << played.summary();
  double worst = 0;
  for (size_t row = 0; row < played.run.bursts.size(); ++row) {
    const Burst& burst = played.run.bursts[row];
    worst = std::max(worst, to_seconds(burst.end - burst.start) / to_seconds(played.figures.bursts[row].equal_share));
  }
  expect_known_fault(worst > kShareBound, fmt::format("a burst took {:.2f} times its equal share", worst));
}

}  // namespace
}  // namespace taketurns
