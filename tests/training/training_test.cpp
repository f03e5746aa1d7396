#include <gtest/gtest.h>

#include "training/simulated_training.h"

namespace taketurns::training {
namespace {

using namespace std::chrono_literals;

double lost_from_tenth_iteration(Cluster cluster, Policy policy) {
  cluster.settings.policy = policy;
  const auto from_tenth = [](const std::vector<double>& all) { return mean(std::span(all).subspan(10)); };
  return from_tenth(waits(cluster, /*shared=*/true)) - from_tenth(waits(cluster, /*shared=*/false));
}

TEST(Training, JobsThatGiveNoHintsLoseUnderHalfOfWhatSharingCosts) {
  const Job two_buckets{{{80ms, Bytes(1'000'000)}, {100ms, Bytes(5'000'000)}}};
  const Job ring_of_four{{{70ms, Bytes(1'000'000)}, {90ms, Bytes(4'000'000)}}, 4};
  for (const std::vector<Job>& jobs : {std::vector(4, two_buckets), std::vector(3, ring_of_four)}) {
    const Cluster cluster{.jobs = jobs, .link = Rate::bits_per_second(1e9), .iterations = 25};
    EXPECT_LT(lost_from_tenth_iteration(cluster, Policy::taketurns),
              lost_from_tenth_iteration(cluster, Policy::fair) / 2);
  }
}

}  // namespace
}  // namespace taketurns::training
