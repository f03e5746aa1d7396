#include <gmock/gmock.h>

#include "faults/search/trial.h"

namespace taketurns::faults {
namespace {

class FaultSearch : public testing::TestWithParam<uint64_t> {
 public:
  static constexpr uint64_t kSeedsEach = 500;
};

TEST_P(FaultSearch, BreaksNoPromiseAndReachesTheRareCases) {
  Counts counts;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsEach; ++seed) {
    const TrialResult result = run_trial(seed);
    EXPECT_EQ(result.violation, "") << "replay it with: fault_search --trace --seed " << seed;
    for (const auto& [situation, times] : result.counts) counts[situation] += times;
  }
  for (const std::string role : {"sender", "receiver"}) {
    for (const char* cause : {"aborted", "diverged", "history_lost", "peer_restarted", "peer_silent", "storage"}) {
      EXPECT_GT(counts[role + " failed: " + cause], 0) << role << ' ' << cause;
    }
  }
  for (const char* situation : {"sender failed: fenced",
                                "sender resumed",
                                "receiver resumed",
                                "resumed after the end",
                                "receiver repaired",
                                "sender sought ahead",
                                "stalled",
                                "flushed",
                                "flushed behind the receiver",
                                "packet replayed",
                                "silent path set aside",
                                "slow path set aside",
                                "sought during a flush",
                                "sleeper",
                                "replaced while alive",
                                "refused without a statement",
                                "stranger took an address",
                                "changed source refused",
                                "version refused",
                                "job restored with its effects",
                                "job restored without its effects"}) {
    EXPECT_GT(counts[situation], 0) << situation;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FaultSearch, testing::Range<uint64_t>(0, 2000, FaultSearch::kSeedsEach));

TEST(FaultSearchWithNics, BreaksNoPromise) {
  Counts counts;
  for (uint64_t seed = 0; seed < FaultSearch::kSeedsEach; ++seed) {
    const TrialResult result = run_trial(seed, false, NicFaults::outages);
    EXPECT_EQ(result.violation, "") << "replay it with: fault_search --nics --trace --seed " << seed;
    for (const auto& [situation, times] : result.counts) counts[situation] += times;
  }
  for (const char* situation :
       {"several rails in use", "NIC goes down", "NIC drops what it receives", "sender resumed"})
    EXPECT_GT(counts[situation], 0) << situation;
}

TEST(FaultSearchWithNics, BreaksNoPromiseIfTheyFailInPart) {
  Counts counts;
  for (uint64_t seed = 0; seed < 2 * FaultSearch::kSeedsEach; ++seed) {
    const TrialResult result = run_trial(seed, false, NicFaults::all);
    EXPECT_EQ(result.violation, "") << "replay it with: fault_search --all-nic-faults --trace --seed " << seed;
    for (const auto& [situation, times] : result.counts) counts[situation] += times;
  }
  for (const char* situation : {"NIC drops large packets", "NIC stops sending"})
    EXPECT_GT(counts[situation], 0) << situation;
}

TEST(FaultSearchWithNics, FinishesAFlowThatFirstMeasuresItsRateAcrossAnOutage) {
  EXPECT_EQ(run_trial(5437, false, NicFaults::outages).violation, "");
}

TEST(FaultSearchSeed, ReplaysExactly) {
  const auto trace = [] {
    testing::internal::CaptureStdout();
    run_trial(7, true);
    return testing::internal::GetCapturedStdout();
  };
  const std::string first = trace();
  EXPECT_GT(first.size(), 1000);
  EXPECT_TRUE(first == trace());
}

}  // namespace
}  // namespace taketurns::faults
