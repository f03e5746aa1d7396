// The two-class policy's bound and gain. Each test prints its figures.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <random>

#include "model.h"
#include "promises/seeds.h"

namespace taketurns::nccl::classes {
namespace {

using Jobs = std::vector<ModelJob>;
constexpr double kBound = 1.5;

class Draws {
 public:
  explicit Draws(uint64_t seed) : random_(seed) {}
  int between(int least, int most) { return std::uniform_int_distribution(least, most)(random_); }
  double scale(double least, double most) {
    return least * std::pow(most / least, std::uniform_real_distribution()(random_));
  }

 private:
  std::mt19937_64 random_;
};

ModelJob job(double compute, double burst, int slices = 100) { return {{{compute, slices}}, burst / slices}; }

struct Comparison {
  Outcome classes;
  double fair_slowdown = 0;
};

/// Means over the seeds. It checks the bound in every run.
Comparison compare(int runs, int iterations, const std::function<Jobs(Draws&)>& make) {
  Comparison all;
  for (const uint64_t seed : seeds(runs)) {
    Draws draws(seed);
    Jobs jobs = make(draws);
    const Outcome one = play(jobs, iterations, seed);
    EXPECT_LE(one.worst_burst, kBound) << "seed " << seed;
    all.classes.slowdown += one.slowdown / runs;
    all.classes.low_part += one.low_part / runs;
    all.classes.bursts += one.bursts;
    all.classes.worst_burst = std::max(all.classes.worst_burst, one.worst_burst);
    for (ModelJob& each : jobs) each.yields = false;
    all.fair_slowdown += play(jobs, iterations, seed).slowdown / runs;
  }
  fmt::print("slowdown {:.3f} against {:.3f} in one class; worst of {} bursts {:.3f}; {:.1f}% low\n",
             all.classes.slowdown, all.fair_slowdown, all.classes.bursts, all.classes.worst_burst,
             100 * all.classes.low_part);
  return all;
}

ModelJob unlike_job(Draws& draws, int links) {
  ModelJob made{.flows = {}, .window = 1U << draws.between(0, 3), .jitter = draws.scale(0.002, 0.05)};
  const double period = draws.scale(0.1, 0.8);
  const int steps = draws.between(0, 1) == 0 ? 1 : draws.between(2, 4);
  int slices = 0;
  for (int step = 0; step < steps; ++step) {
    made.steps.push_back({period * draws.scale(0.2, 1) / steps, static_cast<int>(draws.scale(8, 200))});
    slices += made.steps.back().slices;
  }
  made.flows.resize(1 << draws.between(0, 3));
  for (std::vector<int>& path : made.flows) {
    path = {draws.between(0, links - 1)};
    if (const int second = draws.between(0, links - 1); second != path[0]) path.push_back(second);
  }
  made.slice_size = period * draws.scale(0.03, 1.5) / slices / static_cast<double>(made.flows.size());
  made.start = draws.scale(0.001, 3);
  made.overlaps = draws.between(0, 2) == 0;
  made.yields = draws.between(0, 7) > 0;
  return made;
}

TEST(TwoClasses, KeepTheBoundAmongUnlikeJobs) {
  const Comparison all = compare(20, 25, [](Draws& draws) {
    const int links = draws.between(1, 4);
    Jobs jobs(draws.between(2, 7));
    for (ModelJob& each : jobs) each = unlike_job(draws, links);
    return jobs;
  });
  EXPECT_GT(all.classes.low_part, 0.01);
}

// This is the worst case: many flows crawl together beside one that never leaves the high class.
TEST(TwoClasses, KeepTheBoundBesideASenderThatNeverYields) {
  const Comparison all = compare(1, 10, [](Draws&) {
    Jobs jobs{job(0.1, 0.001, 96), job(1e-6, 0.1)};
    jobs[0].flows.assign(64, {0});
    jobs[0].window = 1;
    jobs[1].yields = false;
    return jobs;
  });
  EXPECT_GT(all.classes.worst_burst, 1.3);
}

TEST(TwoClasses, CostALoneJobNothing) {
  const Outcome alone = compare(1, 40, [](Draws&) { return Jobs{job(0.2, 0.06)}; }).classes;
  EXPECT_NEAR(alone.slowdown, 1, 1e-6);
  EXPECT_GT(alone.low_part, 0.03);
}

TEST(TwoClasses, MakeFourEqualJobsTakeTurns) {
  for (const int slices : {24, 47, 100, 750}) {
    const Comparison all = compare(5, 60, [&](Draws&) { return Jobs(4, job(0.2, 0.06, slices)); });
    EXPECT_LT(all.classes.slowdown, 1.02) << slices;
    EXPECT_GT(all.fair_slowdown, 1.15) << slices;
  }
}

struct Cluster {
  const char* name;
  Jobs (*make)(Draws&);
  double most_left;  ///< The part of fair sharing's lost time that may remain.
  int runs = 5;
};

const Cluster kClusters[] = {
    {"EightEqualJobs", [](Draws&) { return Jobs(8, job(0.2, 0.026)); }, 0.5},
    {"SixJobsThatOverloadTheLink", [](Draws&) { return Jobs(6, job(0.2, 0.06)); }, 0.8},
    {"MuchJitter",
     [](Draws&) {
       ModelJob each = job(0.2, 0.06);
       each.jitter = 0.05;
       return Jobs(4, each);
     },
     0.5},
    {"Buckets",
     [](Draws&) {
       ModelJob each{std::vector<ModelJob::Step>(8, {0.01, 16}), 0.06 / 128};
       each.steps[0].compute = 0.13;
       each.overlaps = true;
       return Jobs(3, each);
     },
     1},
    {"UnrelatedPeriods",
     [](Draws& draws) {
       Jobs jobs(4);
       for (ModelJob& each : jobs) {
         const double period = draws.scale(0.15, 0.45);
         each = job(0.8 * period, 0.2 * period);
       }
       return jobs;
     },
     1, 60},
    {"Mesh",
     [](Draws& draws) {
       Jobs jobs(16, job(0.2, 0.04));
       for (ModelJob& each : jobs) {
         const int first = draws.between(0, 7);
         each.flows = {{first, (first + draws.between(1, 7)) % 8}};
       }
       return jobs;
     },
     0.8},
};

class TwoClassesOn : public testing::TestWithParam<Cluster> {};

TEST_P(TwoClassesOn, BeatFairSharing) {
  const Comparison all = compare(GetParam().runs, 80, GetParam().make);
  EXPECT_LT(all.classes.slowdown - 1, GetParam().most_left * (all.fair_slowdown - 1));
}

INSTANTIATE_TEST_SUITE_P(Clusters, TwoClassesOn, testing::ValuesIn(kClusters),
                         [](const auto& each) { return each.param.name; });

}  // namespace
}  // namespace taketurns::nccl::classes
