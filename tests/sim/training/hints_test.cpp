// Jobs that say when they compute, rightly or not.
#include <gtest/gtest.h>

#include "promises/seeds.h"
#include "training/clusters.h"

namespace taketurns::training {
namespace {

using namespace std::chrono_literals;

Job of_two_ranks(const Program& program) { return {std::vector(2, program)}; }

/// The milliseconds for which each job is blocked in an iteration, once the jobs have settled.
std::vector<double> settled_waits(Cluster cluster, size_t seed_count = 10) {
  std::vector<double> waits(cluster.jobs.size());
  const std::vector<uint64_t> all = seeds(seed_count);
  for (const uint64_t seed : all) {
    cluster.seed = seed;
    const Waits played = play(cluster, /*shared=*/true);
    for (size_t job = 0; job < waits.size(); ++job)
      waits[job] += mean({played[job]}, cluster.iterations / 3) / static_cast<double>(all.size());
  }
  return waits;
}

double lost_by(const Job& job, Rate link, Policy policy = Policy::taketurns, size_t seed_count = 10) {
  Cluster cluster{.jobs = std::vector(4, job), .link = link, .jitter = {0, 0.015}, .iterations = 24};
  cluster.settings.policy = policy;
  return mean(settled_waits(cluster, seed_count)) - mean(play(cluster, /*shared=*/false), 3);
}

TEST(Hints, JobsWithABucketForEachLayerLoseFarLessThanWithout) {
  std::vector<Bucket> layers(8, {27ms, megabytes(0.31)});
  layers[0].compute = 134ms;
  const Job job = data_parallel(layers);
  EXPECT_LT(lost_by(job, gbit(0.25)), 0.7 * lost_by(without_hints(job), gbit(0.25)));
}

// The early bucket is an eighth of the bytes. If it did not wait for the gap after another job's turn, that job would
// lose up to 10 ms of its 400.
TEST(Hints, AnEarlyBucketTakesLittleFromTheJobWhoseTurnItIs) {
  EXPECT_LT(lost_by(job({{134, 1.24}, {187, 8.68}}), gbit(1), Policy::taketurns, 3), 5);
}

// Each pass with the other's size would be too urgent, or not urgent enough, and the jobs would go on overlapping.
TEST(Hints, JobsThatTrainTwoModelsByTurnsLoseFarLessThanUnderFairSharing) {
  Job both = job({{60, 0.2}, {90, 0.8}});
  const Program larger = job({{180, 0.2}, {270, 2.8}}).ranks[0];
  for (Program& program : both.ranks) program.insert(program.end(), larger.begin(), larger.end());
  constexpr size_t kSeeds = 30;  // Ten give anything from 0.47 to 0.81.
  EXPECT_LT(lost_by(both, gbit(0.3), Policy::taketurns, kSeeds), 0.75 * lost_by(both, gbit(0.3), Policy::fair, kSeeds));
}

struct Claim {
  std::string name;
  Program program;  // Its first wait is for 2 MB, which it has just handed over or begun to.
};

std::ostream& operator<<(std::ostream& out, const Claim& claim) { return out << claim.name; }

std::vector<Claim> claims() {
  const Collective all = all_reduce(megabytes(2));
  const Collective small = all_reduce(megabytes(0.25));
  const Collective rest = all_reduce(megabytes(1.75));
  return {{"WaitsAfterItsLastBucket", {Compute{100ms}, Hint{}, small, Compute{100ms}, Hint{}, rest, Wait{}}},
          {"NeverSaysThatItWaits", {Compute{200ms}, Hint{}, all, Wait{.is_said = false}, Hint{false}}},
          {"ComputesForEver", {Compute{200ms}, Hint{}, all, Wait{.is_said = false}}},
          {"WaitsInAHookAfterEachBucket", {Compute{200ms}, Hint{}, all, Wait{}, Compute{30ms}, small, Wait{}}},
          {"AlternatesWithALargerModel",
           {Compute{200ms}, Hint{}, all, Wait{}, Compute{200ms}, Hint{}, all_reduce(megabytes(8)), Wait{}}}};
}

class ComputingJob : public testing::TestWithParam<Claim> {};

TEST_P(ComputingJob, KeepsItsBoundFromItsLastHandOverBesideABusyNeighbour) {
  const Job neighbour = of_two_ranks({all_reduce(megabytes(2)), Wait{}, Compute{3ms}});
  Cluster cluster{.jobs = {of_two_ranks(GetParam().program), neighbour}, .link = gbit(0.25), .iterations = 10};
  const double bound = 1e3 * (1.5 * to_seconds(megabytes(2) * 2 / cluster.link) + to_seconds(cluster.buffer));
  for (const uint64_t seed : seeds(5)) {
    cluster.seed = seed;
    EXPECT_LT(std::ranges::max(play(cluster, /*shared=*/true, &Iteration::first_wait).front()), bound) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Hints, ComputingJob, testing::ValuesIn(claims()), testing::PrintToStringParamName());

/// Hands over eight buckets in quick succession, with these steps before each and at the end.
Program eight_buckets(const Program& before, const Program& end) {
  Program program{Compute{40ms}};
  for (int bucket = 0; bucket < 8; ++bucket) {
    program.insert(program.end(), before.begin(), before.end());
    program.insert(program.end(), {all_reduce(megabytes(0.25)), Compute{4ms}});
  }
  program.insert(program.end(), end.begin(), end.end());
  return program;
}

std::vector<Claim> lies() {
  return {{"NeverWaits", eight_buckets({Hint{}}, {Wait{.is_said = false}})},
          {"WaitsBeforeEachBucket", eight_buckets({Hint{false}, Hint{}}, {Wait{}})},
          {"ComputesOnlyForAnInstant", eight_buckets({Hint{}, Hint{false}}, {Wait{}})},
          {"ComputesOnlyWhileItWaits", eight_buckets({Hint{false}}, {Hint{}, Wait{.is_said = false}})}};
}

class FalseHint : public testing::TestWithParam<Claim> {};

// The link is overloaded, so whatever one job gains, the others lose.
TEST_P(FalseHint, BuysNoShare) {
  const Job honest = of_two_ranks(eight_buckets({Hint{}}, {Wait{}}));
  Cluster cluster{.jobs = {without_hints(honest), honest, honest}, .link = gbit(0.25), .iterations = 18};
  constexpr double kComputing = 72;
  const double silent = kComputing + settled_waits(cluster).front();
  cluster.jobs.front() = of_two_ranks(GetParam().program);
  EXPECT_GT(kComputing + settled_waits(cluster).front(), 0.95 * silent);
}

INSTANTIATE_TEST_SUITE_P(Hints, FalseHint, testing::ValuesIn(lies()), testing::PrintToStringParamName());

}  // namespace
}  // namespace taketurns::training
