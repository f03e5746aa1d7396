#include <gtest/gtest.h>

#include "training/simulated_training.h"

namespace taketurns::training {
namespace {

using namespace std::chrono_literals;

double lost_from_tenth_iteration(Cluster cluster, Policy policy) {
  cluster.settings.policy = policy;
  return mean(play(cluster, /*shared=*/true), 10) - mean(play(cluster, /*shared=*/false), 10);
}

TEST(Training, JobsThatGiveNoHintsLoseUnderHalfOfWhatSharingCosts) {
  const Job two_buckets = data_parallel({{80ms, Bytes(1'000'000)}, {100ms, Bytes(5'000'000)}});
  const Job ring_of_four = data_parallel({{70ms, Bytes(1'000'000)}, {90ms, Bytes(4'000'000)}}, 4);
  for (const std::vector<Job>& jobs : {std::vector(4, two_buckets), std::vector(3, ring_of_four)}) {
    const Cluster cluster{.jobs = jobs, .link = Rate::bits_per_second(1e9), .iterations = 25};
    EXPECT_LT(lost_from_tenth_iteration(cluster, Policy::taketurns),
              lost_from_tenth_iteration(cluster, Policy::fair) / 2);
  }
}

}  // namespace
}  // namespace taketurns::training
