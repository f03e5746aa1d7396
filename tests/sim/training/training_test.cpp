#include <fmt/core.h>
#include <gtest/gtest.h>

#include "promises/seeds.h"
#include "support/known_fault.h"
#include "training/clusters.h"

namespace taketurns::training {
namespace {

using namespace std::chrono_literals;

struct Style {
  std::string name;
  std::vector<Job> jobs;
  Rate link;
  double max_part_of_fair;  // Of the time that the same jobs lose under `fair`.
  int iterations = 8;
  size_t warm_up = 3;
  size_t seeds = 10;
};

std::ostream& operator<<(std::ostream& out, const Style& style) { return out << style.name; }

constexpr Model kSmall{.forward = 8ms, .size = Bytes(750'000)};

std::vector<Style> styles() {
  const Model large{.layers = 6, .forward = 20ms, .size = megabytes(1.2), .optimizer = 50ms};
  const Model wide{.layers = 4, .forward = 20ms, .size = megabytes(0.6), .ranks = 4};
  return {
      {"TwoBuckets", std::vector(4, job({{80, 0.5}, {100, 2.5}})), gbit(0.5), 0.5, 25, 10},
      {"TwoBucketsWithoutHints", std::vector(4, without_hints(job({{80, 0.5}, {100, 2.5}}))), gbit(0.5), 0.5, 25, 10},
      {"RingsOfFour", std::vector(3, job({{70, 0.5}, {90, 2}}, 4)), gbit(0.5), 0.5, 25, 10},
      {"BlockingCallForEachLayer", std::vector(4, layer_by_layer({.forward = 8ms, .size = megabytes(0.375)})),
       gbit(0.5), 0.5, 25, 10},
      // Ten seeds give anything from 0.88 to 0.98.
      {"Fsdp", std::vector(4, fully_sharded(kSmall)), gbit(1), 0.95, 8, 3, 300},
      {"FsdpOnAnOverloadedLink", std::vector(4, fully_sharded(kSmall)), gbit(0.7), 1},
      {"FsdpWithLargeLayers", std::vector(4, fully_sharded(large)), gbit(0.6), 0.95},
      {"TensorParallel", std::vector(4, tensor_parallel(wide)), gbit(0.75), 1},
      {"TensorParallelThroughNccl", std::vector(4, through_nccl(tensor_parallel(large))), gbit(1), 0.95},
  };
}

/// The time that the jobs lose to sharing, as a part of what they lose under `fair`.
double part_of_fair(const Style& style) {
  Cluster cluster{.jobs = style.jobs, .link = style.link, .iterations = style.iterations};
  cluster.settings.policy = Policy::fair;
  const double alone = mean(play(cluster, /*shared=*/false), style.warm_up);
  std::map<Policy, std::vector<double>> lost;
  for (const uint64_t seed : seeds(style.seeds)) {
    for (const Policy policy : {Policy::taketurns, Policy::fair}) {
      cluster.seed = seed;
      cluster.settings.policy = policy;
      lost[policy].push_back(mean(play(cluster, /*shared=*/true), style.warm_up) - alone);
    }
  }
  return mean(lost[Policy::taketurns]) / mean(lost[Policy::fair]);
}

class Styles : public testing::TestWithParam<Style> {};

TEST_P(Styles, LoseLessThanUnderFairSharing) { EXPECT_LT(part_of_fair(GetParam()), GetParam().max_part_of_fair); }

INSTANTIATE_TEST_SUITE_P(Training, Styles, testing::ValuesIn(styles()), testing::PrintToStringParamName());

std::vector<Style> overlapping_styles() {
  const Model layers{.layers = 6, .forward = 30ms, .size = megabytes(1), .optimizer = 80ms};
  const Job stages = pipeline({.forward = 2ms, .size = megabytes(0.25)}, 16);
  return {{"Pipeline", std::vector(4, stages), gbit(0.275), 1.5, 8, 3, 150},  // Ten seeds give 0.5 to 1.8.
          {"PrefetchingFsdp", std::vector(4, prefetching(layers)), gbit(0.45), 1.5},
          // So little is lost here that ten seeds give anything from 0.75 to 1.6.
          {"FsdpOnALightlyUsedLink", std::vector(2, fully_sharded(kSmall)), gbit(1.5), 1.15, 8, 3, 100}};
}

class OverlappingStyles : public testing::TestWithParam<Style> {};

// This is expected to fail, and the limit only keeps the fault from growing.
TEST_P(OverlappingStyles, LoseLessThanUnderFairSharing) {
  const double part = part_of_fair(GetParam());
  EXPECT_LT(part, GetParam().max_part_of_fair);
  expect_known_fault(part >= 1, fmt::format("the jobs lose {:.2f} times as much as under fair", part),
                     Shows::by_chance);
}

INSTANTIATE_TEST_SUITE_P(Training, OverlappingStyles, testing::ValuesIn(overlapping_styles()),
                         testing::PrintToStringParamName());

struct Crowd {
  std::string name;
  std::vector<Job> jobs;
};

std::ostream& operator<<(std::ostream& out, const Crowd& crowd) { return out << crowd.name; }

std::vector<Crowd> crowds() {
  const Model restless{.forward = 500us, .size = megabytes(0.4)};
  const Model busy{.forward = 3ms, .size = megabytes(0.4)};
  return {{"OneRestlessFsdpJob", {fully_sharded(restless)}},
          {"ThreeRestlessFsdpJobs", std::vector(3, fully_sharded(restless))},
          {"ThreeFsdpJobs", std::vector(3, fully_sharded(busy))},
          {"ThreeTensorParallelJobs", std::vector(3, tensor_parallel(busy))},
          {"ThreePipelines", std::vector(3, pipeline(restless, 8))}};
}

class SmallCollectives : public testing::TestWithParam<Crowd> {};

// Each of their bursts is short, and so more urgent than the neighbour's.
TEST_P(SmallCollectives, LetANeighbourKeepItsBound) {
  const Bytes burst = megabytes(4);
  Cluster cluster{.jobs = GetParam().jobs, .link = gbit(0.5), .iterations = 5};
  cluster.jobs.push_back(data_parallel({{100ms, burst}}));
  const Duration equal_share = burst * static_cast<double>(cluster.jobs.size()) / cluster.link;
  for (const uint64_t seed : seeds()) {
    cluster.seed = seed;
    const double longest = std::ranges::max(play(cluster, /*shared=*/true).back()) / 1e3;
    EXPECT_LT(longest, 1.5 * to_seconds(equal_share) + to_seconds(cluster.buffer)) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Training, SmallCollectives, testing::ValuesIn(crowds()), testing::PrintToStringParamName());

// The learner takes all the sums for one burst, and the small one is queued in several steps.
TEST(SumsInTurn, TheSmallOneKeepsItsBoundBesideABusyNeighbour) {
  constexpr size_t kIterationsToLearn = 2;
  double worst = 0;
  const Bytes small = megabytes(0.3);
  const Job neighbour{std::vector(2, Program{all_gather(megabytes(0.8)), Wait{}})};
  for (const std::vector<double>& later : {std::vector{2.0}, {0.1, 4.0}}) {
    Program sums{Compute{200ms}, all_reduce(small), Wait{}};
    for (const double size : later) sums.insert(sums.end(), {Compute{200ms}, all_reduce(megabytes(size)), Wait{}});
    Cluster cluster{.jobs = {{std::vector(2, sums)}, neighbour}, .link = gbit(0.06), .iterations = 12};
    cluster.jitter.step = 0.001;
    cluster.settings.mtu = Bytes(1500);
    const double bound = 1e3 * (1.5 * to_seconds(small * 2 / cluster.link) + to_seconds(cluster.buffer));
    for (const uint64_t seed : seeds()) {
      cluster.seed = seed;
      const std::vector<double> waits = play(cluster, /*shared=*/true, &Iteration::first_wait).front();
      worst = std::max(worst, std::ranges::max(std::span(waits).subspan(kIterationsToLearn)) / bound);
    }
  }
  EXPECT_LE(worst, 1);
}

// Eight unlike workers behind each of two NICs all send at once, so the acks of each direction wait in the other's
// queue.
TEST(RanksBehindOneNic, TheSmallestKeepsItsBoundInNineBurstsOfTen) {
  constexpr int kWorkers = 8;
  const Bytes smallest = megabytes(0.2);
  Cluster cluster{.link = gbit(0.4), .timer_lateness = 60us, .settings = {.mtu = Bytes(1500)}, .iterations = 15};
  for (int worker = 1; worker <= kWorkers; ++worker) {
    const Program program{Beat{300ms}, Send{Neighbour::next, smallest * worker}, Receive{Neighbour::previous}};
    cluster.jobs.push_back({std::vector(2, program)});
  }
  const double bound = 1e3 * (1.5 * to_seconds(smallest * kWorkers / cluster.link) + to_seconds(cluster.buffer));
  std::vector<double> is_late;
  for (const uint64_t seed : seeds()) {
    cluster.seed = seed;
    const Waits waits = play(cluster, /*shared=*/true);
    for (const double wait : waits[0]) is_late.push_back(wait > bound ? 1 : 0);
  }
  EXPECT_LT(mean(is_late), 0.1);
  expect_known_fault(mean(is_late) > 0, fmt::format("{:.1f}% of the bursts are late", 100 * mean(is_late)),
                     Shows::by_chance);
}

}  // namespace
}  // namespace taketurns::training
