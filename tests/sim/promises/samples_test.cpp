// The third promise on random mixes of jobs, and on the scenarios that have broken it.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

#include "promises/judged_run.h"
#include "promises/miss_count.h"
#include "promises/random_jobs.h"
#include "promises/seeds.h"

namespace taketurns {
namespace {

struct Sample {
  std::string name;
  std::function<Scenario(uint64_t)> scenario;
  size_t seeds;
  /// Of the bursts of all seeds. A sample with more than zero is expected to fail, and this keeps its fault from
  /// growing.
  double max_part_over = 0;
  bool judges_excused_bursts = false;
};

std::ostream& operator<<(std::ostream& out, const Sample& sample) {
  for (const char letter : sample.name) out << (letter == '-' ? '_' : letter);
  return out;
}

Scenario reproducer(const std::string& name, const Overrides& overrides) {
  return load_scenario(fmt::format("{}/tests/reproducers/sharing/scenarios/{}.toml", TAKETURNS_SOURCE_DIR, name),
                       overrides);
}

Sample tuned(const std::string& name, double max_part_over = 0) {
  return {name, [name](uint64_t seed) { return reproducer(name, {.seed = seed}); }, 5, max_part_over};
}

Sample untuned(const std::string& name, double max_part_over = 0) {
  return {name, [name](uint64_t seed) { return reproducer(name, {.seed = seed, .untuned = true}); }, 5, max_part_over};
}

Scenario own_scenario(std::string_view name, uint64_t seed, bool untuned = false) {
  return load_scenario(fmt::format("{}/tests/sim/promises/scenarios/{}.toml", TAKETURNS_SOURCE_DIR, name),
                       {.seed = seed, .untuned = untuned});
}

Scenario busy_trunks(uint64_t seed) { return own_scenario("long-job-on-three-busy-trunks", seed); }
Scenario loaded_chain(uint64_t seed) { return own_scenario("loaded-chain", seed); }
Scenario shallow_chain(uint64_t seed) { return own_scenario("cluster-on-a-shallow-chain", seed); }
Scenario shallow_tree(uint64_t seed) { return own_scenario("cluster-on-a-shallow-tree", seed); }
Scenario tcp_on_two_trunks(uint64_t seed) { return own_scenario("tcp-on-two-trunks", seed); }
Scenario bad_cable(uint64_t seed) { return own_scenario("fast-job-on-a-bad-cable", seed); }
Scenario early_queue(uint64_t seed) { return own_scenario("jobs-that-start-behind-a-queue", seed, true); }
Scenario long_beside_short(uint64_t seed) { return own_scenario("long-bursts-beside-a-ring", seed, true); }
Scenario longer_route(uint64_t seed) { return own_scenario("slightly-longer-route", seed, true); }
Scenario restless_ring(uint64_t seed) { return own_scenario("restless-ring-on-a-slow-link", seed, true); }
Scenario restless_batches(uint64_t seed) { return own_scenario("restless-ring-with-late-timers", seed, true); }
Scenario short_buffer(uint64_t seed) { return own_scenario("tiny-job-on-a-short-buffer", seed, true); }
Scenario fast_nics_beside_tcp(uint64_t seed) { return own_scenario("fast-nics-beside-tcp", seed); }

// The audit excuses all bursts on a link that loses this much.
Sample lossy(Sample sample) {
  sample.judges_excused_bursts = true;
  return sample;
}

Sample with_seeds(size_t count, Sample sample) {
  sample.seeds = count;
  return sample;
}

std::vector<Sample> samples() {
  return {
      {"cluster-on-a-shallow-chain", shallow_chain, 6, 0.01},
      {"cluster-on-a-shallow-tree", shallow_tree, 6, 0.005},
      lossy({"fast-job-on-a-bad-cable", bad_cable, 3}),
      {"fast-nics-beside-tcp", fast_nics_beside_tcp, 20, 0.12},
      {"jobs-on-a-chain", random_jobs_on_a_chain, 20, 0.006},
      {"jobs-on-a-link", random_jobs_on_a_link, 60, 0.005},
      {"jobs-that-start-behind-a-queue", early_queue, 5, 0.03},
      {"loaded-chain", loaded_chain, 8},
      {"long-bursts-beside-a-ring", long_beside_short, 20, 0.0015},
      {"long-job-on-three-busy-trunks", busy_trunks, 5, 0.02},
      {"restless-ring-on-a-slow-link", restless_ring, 3},
      {"restless-ring-with-late-timers", restless_batches, 3, 0.009},
      {"slightly-longer-route", longer_route, 20, 0.05},
      {"tiny-job-on-a-short-buffer", short_buffer, 2, 0.25},
      tuned("cubic-on-a-shallow-buffer-starves-a-job", 0.3),
      tuned("default-settings-take-a-neighbours-share"),
      tuned("equal-jobs-never-take-turns-on-a-long-link"),
      tuned("faster-nic-takes-a-neighbours-share"),
      untuned("guard-competes-long-after-tcp-has-gone", 0.13),
      tuned("guard-takes-a-crowd-on-fast-nics-for-tcp", 0.02),
      untuned("guard-takes-default-jobs-for-tcp", 0.01),
      lossy(tuned("heavy-random-loss-is-taken-for-a-policer", 0.15)),
      tuned("light-loss-starves-a-job-beside-another"),
      tuned("long-round-trip-starves-the-job-that-pauses", 0.03),
      tuned("long-route-takes-a-short-routes-share", 0.02),
      tuned("policer-limit-outlives-the-loss"),
      with_seeds(40, tuned("route-change-beside-a-neighbour-starves", 0.002)),
      tuned("second-job-behind-a-policer-starves", 0.1),
      untuned("slower-link-makes-the-guard-compete", 0.12),
      tuned("small-burst-after-a-large-one-starves"),
      untuned("small-messages-slow-a-lone-job"),
      {"tcp-on-two-trunks", tcp_on_two_trunks, 20, 0.04},
  };
}

class Sampled : public testing::TestWithParam<Sample> {};

TEST_P(Sampled, EveryBurstKeepsTheBound) {
  const Sample& sample = GetParam();
  MissCount misses;
  for (const uint64_t seed : seeds(sample.seeds)) {
    const JudgedRun played(sample.scenario(seed));
    EXPECT_TRUE(played.verdicts.delivery_kept()) << played.summary();
    misses.add(played, sample.judges_excused_bursts);
  }
  misses.expect_at_most(sample.max_part_over);
}

INSTANTIATE_TEST_SUITE_P(, Sampled, testing::ValuesIn(samples()), testing::PrintToStringParamName());

TEST(LongBursts, MakeNoneOfARingsLateOnTheFirstSeeds) {
  MissCount misses;
  for (uint64_t seed = 1; seed <= 5; ++seed) misses.add(JudgedRun(long_beside_short(seed)));
  misses.check(0);
}

uint64_t overflowed(const sim::Playback& played) {
  uint64_t packets = 0;
  for (const PortCounters& port : played.ports) packets += port.overflowed;
  return packets;
}

// Exact fair sharing gives 1.69.
TEST(WideRings, TakeTurnsOnAShortBuffer) {
  double sum = 0;
  for (const uint64_t seed : seeds(3)) {
    const JudgedRun played(own_scenario("wide-rings-on-a-short-buffer", seed, true));
    EXPECT_EQ(played.verdicts.promises[2].outcome, Verdict::Outcome::kept) << played.summary();
    sum += played.slowdown();
  }
  EXPECT_LT(sum / 3, 1.3);
}

// They meet no queue, which must not make their flow doubt its rate.
TEST(TinyBursts, MakeNoLargeBurstAmongThemOverflowTheBuffer) {
  for (const uint64_t seed : seeds(5)) {
    const sim::Playback played =
        sim::play(reproducer("small-messages-slow-a-lone-job", {.seed = seed, .untuned = true}));
    EXPECT_LT(overflowed(played), played.datagrams / 100);
  }
}

TEST(TinyBursts, NorDoAThousandInARow) {
  std::vector<std::string_view> sizes(1000, R"("2KB")");
  sizes[0] = sizes[1] = R"("1MB")";
  const std::string text =
      fmt::format(R"(duration = "20s"
[fabric]
nic = "1Gbit"
links = [{{ between = ["a", "b"], rate = "50Mbit" }}]
[[job]]
name = "lone"
workers = ["a", "b"]
pattern = "pairs"
compute = [{}]
burst = [{}]
)",
                  fmt::join(std::vector<std::string_view>(sizes.size(), R"("5ms")"), ","), fmt::join(sizes, ","));
  EXPECT_LT(overflowed(sim::play(parse_scenario(text, "lone.toml", {.untuned = true}))), 100);
}

TEST(ShortBuffer, FastFlowsStopOverflowingIt) {
  const sim::Playback played = sim::play(short_buffer(seeds(1)[0]));
  EXPECT_LT(overflowed(played), played.datagrams / 100);
}

// They should lose under 5% of their packets, but lose a third. The limit keeps that fault from growing.
TEST(Relaunch, OpenBugThirtyRingsOnASlowLinkTakeEachOtherForTcp) {
  constexpr int kSeeds = 6;
  double lost = 0;
  for (const uint64_t seed : seeds(kSeeds)) {
    const sim::Playback played = sim::play(own_scenario("thirty-rings-start-together", seed, true));
    lost += static_cast<double>(overflowed(played)) / static_cast<double>(played.datagrams) / kSeeds;
  }
  EXPECT_LT(lost, 0.48);
  expect_known_fault(lost > 0.05, fmt::format("{:.1f}% of the packets are lost", 100 * lost));
}

TEST(SharedPolicer, NeitherJobFloodsItForGood) {
  MissCount misses;
  for (const uint64_t seed : seeds(12)) {
    const JudgedRun played(own_scenario("two-jobs-flood-a-policer", seed));
    EXPECT_LT(played.figures.bounds.worst_over_equal_share, 10) << played.summary();
    misses.add(played);
  }
  misses.expect_at_most(0.08);
}

}  // namespace
}  // namespace taketurns
