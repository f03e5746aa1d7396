#include "control/burst_learner.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kMegabyte = 1'000'000;

/// A pause, and then a bucket that goes as several ring steps.
struct Bucket {
  Duration pause;
  int64_t size;
};
using Iteration = std::vector<Bucket>;

Iteration buckets(Duration forward, Duration between, const std::vector<int64_t>& megabytes) {
  Iteration iteration;
  for (const int64_t size : megabytes) iteration.push_back({iteration.empty() ? forward : between, size * kMegabyte});
  return iteration;
}

Bytes total(const Iteration& iteration) {
  Bytes sum;
  for (const Bucket& bucket : iteration) sum += Bytes(bucket.size);
  return sum;
}

const Iteration kUneven = buckets(120ms, 25ms, {2, 26, 25, 27, 25, 11});
const Iteration kEven = buckets(100ms, 20ms, std::vector<int64_t>(8, 25));
const Iteration kSingle = buckets(200ms, 0ms, {15});

class Job {
 public:
  explicit Job(uint64_t seed = 1) : random_(seed) {}

  /// Returns whether the learner saw exactly one burst, and knew its size throughout.
  bool play(const Iteration& iteration) {
    constexpr int kSteps = 6;
    bool right = true;
    bool first = true;
    begins = 0;
    for (const Bucket& bucket : iteration) {
      // Contention makes a bucket late, which shortens or swallows the pause before the next.
      pause(first ? scaled(bucket.pause, 0.9 + 0.2 * random_.uniform())
                  : scaled(bucket.pause, std::max(0.0, 1.1 - contention * random_.uniform())));
      for (int step = 0; step < kSteps; ++step) {
        const bool began =
            learner.on_queued(now_, Bytes(bucket.size * (step + 1) / kSteps - bucket.size * step / kSteps));
        begins += began ? 1 : 0;
        right = right && began == std::exchange(first, false) && learner.expected_size() == total(iteration);
        now_ += 2ms;
        if (step + 1 < kSteps && random_.chance(0.5)) pause(random_.exponential(400us));
      }
    }
    return right;
  }

  /// How many of the iterations it got wrong.
  int mistakes(const Iteration& iteration, int count) {
    int wrong = 0;
    for (int index = 0; index < count; ++index) wrong += play(iteration) ? 0 : 1;
    return wrong;
  }

  void pause(Duration length) {
    if (length == Duration(0)) return;
    learner.on_drained(now_);
    now_ += length;
  }

  BurstLearner learner;
  double contention = 0.2;
  int begins = 0;

 private:
  static Duration scaled(Duration time, double factor) { return from_seconds(to_seconds(time) * factor); }

  Random random_;
  Time now_{1h};
};

class Shapes : public testing::TestWithParam<Iteration> {};

TEST_P(Shapes, KnownByTheThirdIterationAndForGood) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Job job(seed);
    job.contention = seed % 2 == 0 ? 0.2 : 1.5;
    if (seed % 4 < 2) job.play(buckets(2s, 0ms, {57}));  // The first weights are broadcast.
    job.mistakes(GetParam(), 2);
    EXPECT_EQ(job.mistakes(GetParam(), 30), 0) << "seed " << seed;
  }
}

TEST_P(Shapes, CheckpointsChangeNothing) {
  Job job;
  job.mistakes(GetParam(), 2);
  for (int epoch = 0; epoch < 5; ++epoch) {
    EXPECT_EQ(job.mistakes(GetParam(), 25), 0) << "epoch " << epoch;
    job.pause(20s);
  }
}

TEST_P(Shapes, EvaluationCostsTwoIterationsAtMost) {
  Job job;
  job.mistakes(GetParam(), 2);
  for (int epoch = 0; epoch < 5; ++epoch) {
    EXPECT_LE(job.mistakes(GetParam(), 25), 2) << "epoch " << epoch;
    job.mistakes(buckets(40ms, 0ms, {1}), 12);
    job.pause(150ms);
  }
}

TEST_P(Shapes, FollowsGradientAccumulation) {
  Iteration accumulating = GetParam();
  accumulating[0].pause *= 10;
  Job job;
  job.mistakes(GetParam(), 10);
  EXPECT_EQ(job.mistakes(accumulating, 20), 0);
  job.mistakes(GetParam(), 3);
  EXPECT_EQ(job.mistakes(GetParam(), 20), 0);
}

TEST_P(Shapes, FollowsAnotherModel) {
  for (const Iteration& next :
       {kUneven, kEven, kSingle, buckets(30ms, 3ms, {1, 4, 2}), buckets(900ms, 30ms, {90, 200, 10})}) {
    Job job;
    job.mistakes(GetParam(), 10);
    // Short pauses pass for those between buckets, until the old size has come round.
    const bool looks_like_buckets = next[0].pause * 1.5 < GetParam()[0].pause;
    job.mistakes(next, 3 + (looks_like_buckets ? static_cast<int>(3 * (total(GetParam()) / total(next))) : 0));
    EXPECT_EQ(job.mistakes(next, 20), 0) << "to " << to_string(total(next));
  }
}

INSTANTIATE_TEST_SUITE_P(BurstLearner, Shapes,
                         testing::Values(kUneven, kEven, kSingle, buckets(200ms, 90ms, {16, 16}),
                                         buckets(400ms, 3ms, std::vector<int64_t>(120, 25))));

TEST(BurstLearner, KnowsNothingBeforeTheFirstPause) {
  BurstLearner learner;
  for (int index = 0; index < 100; ++index) learner.on_queued(Time(index * 1s), Bytes(kMegabyte));
  EXPECT_FALSE(learner.expected_size());
}

TEST(BurstLearner, TakesEachCollectiveOfAShardedJobForABurst) {
  // The optimizer's step is clearly the longest pause, and comes back at the same byte distance.
  constexpr int kLayers = 12;
  Iteration sharded{{70ms, 3 * kMegabyte}};
  sharded.insert(sharded.end(), kLayers, {15ms, 3 * kMegabyte});
  sharded.insert(sharded.end(), kLayers, {30ms, 6 * kMegabyte});
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Job job(seed);
    for (int iteration = 0; iteration < 30; ++iteration) {
      if (iteration == 15) job.pause(20s);
      job.play(sharded);
      // A few collectives may be joined where the sizes change.
      EXPECT_GE(job.begins, 2 * kLayers - 3) << "seed " << seed << ", iteration " << iteration;
      EXPECT_EQ(job.learner.expected_size(), Bytes(6 * kMegabyte)) << "seed " << seed << ", iteration " << iteration;
    }
  }
}

TEST(BurstLearner, ALatePeerDoesNotSplitABurst) {
  Job job;
  job.mistakes(kUneven, 5);
  Iteration late = kUneven;
  late[3].pause = 200ms;
  EXPECT_TRUE(job.play(late));
  EXPECT_EQ(job.mistakes(kUneven, 5), 0);
}

TEST(BurstLearner, TwoLikePausesMakeOneIteration) {
  // The first layers of a convolutional network take most of the time and have few weights.
  const Iteration iteration{{100ms, 30 * kMegabyte}, {5ms, 30 * kMegabyte}, {95ms, 3 * kMegabyte}};
  Job job;
  job.mistakes(iteration, 4);
  for (int index = 0; index < 50; ++index) {
    job.play(iteration);
    EXPECT_EQ(job.begins, 1) << index;
    EXPECT_EQ(job.learner.expected_size(), total(iteration)) << index;
  }
}

TEST(BurstLearner, EstimatesSizesThatWander) {
  int miscounted = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Job job(seed);
    Random random(seed);
    for (int index = 0; index < 100; ++index) {
      job.play(buckets(100ms, 5ms, {20, 25 + static_cast<int64_t>(random.below(10))}));
      if (index < 6) continue;
      miscounted += job.begins == 1 ? 0 : 1;
      EXPECT_NEAR(job.learner.expected_size().value_or(Bytes()) / Bytes(50 * kMegabyte), 1, 0.15)
          << "seed " << seed << ", iteration " << index;
    }
  }
  // Once in 2,000 iterations, four sizes in a row are equal and the next is smaller. That looks like a late peer.
  EXPECT_LE(miscounted, 1);
}

}  // namespace
}  // namespace taketurns
