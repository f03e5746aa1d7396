#include "sim/player.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "audit/audit.h"
#include "sim/partition.h"
#include "support/scenarios.h"

namespace taketurns::sim {
namespace {

using namespace std::chrono_literals;

const std::string kTwoRings = R"(
duration = "4s"
[[job]]
name = "ring"
count = 2
workers = ["a", "b", "c"]
pattern = "ring"
compute = "50ms"
burst = "200KB"
jitter = "2ms"
skew = "1ms"
[fabric]
nic = "100Mbit"
links = [{ between = ["a", "b"], rate = "100Mbit" }, { between = ["b", "c"], rate = "100Mbit" }]
)";

const std::string kNoiseAndFaults = R"(
clock_drift_ppm = 50
timer_lateness = "50us"
delay_jitter = "20us"
[[event]]
at = "1s"
do = "kill"
workers = ["ring0/1"]
for = "200ms"
[[event]]
at = "2s"
do = "degrade"
link = ["a", "b"]
loss = 0.01
corrupt = 0.01
duplicate = 0.01
reorder = 0.01
)";

Playback play_text(const std::string& text, uint64_t seed = 1, const PlayOptions& options = {}) {
  return play(parse_scenario(text, "test.toml", {.seed = seed}), options);
}

std::vector<Duration> burst_ends(const Playback& playback) {
  std::vector<Duration> ends;
  for (const Burst& burst : playback.run.bursts) {
    if (burst.ok && burst.job == 0) ends.push_back(burst.end);
  }
  return ends;
}

TEST(Player, TheSeedAloneDecidesEveryLogEntry) {
  const Playback first = play_text(kTwoRings + kNoiseAndFaults);
  EXPECT_GT(burst_ends(first).size(), 20U);
  EXPECT_TRUE(first.run.logs == play_text(kTwoRings + kNoiseAndFaults).run.logs);
  EXPECT_NE(burst_ends(first), burst_ends(play_text(kTwoRings + kNoiseAndFaults, 2)));
}

TEST(Player, LeavingPayloadOutChangesNothing) {
  EXPECT_EQ(burst_ends(play_text(kTwoRings)), burst_ends(play_text(kTwoRings, 1, {.payloads = Payloads::real})));
}

TEST(Player, LeavingPayloadOutChangesNothingOnABadLink) {
  for (const std::string fault : {"loss = 0.3", "corrupt = 0.3", "corrupt = 0.03"}) {
    for (uint64_t seed = 0; seed < 4; ++seed) {
      const Scenario scenario = two_switches(
          "4s", pair_jobs(2) + event("degrade", "link = [\"a\", \"b\"]\n" + fault, "200ms", "3s"), {.seed = seed});
      EXPECT_EQ(burst_ends(play(scenario)), burst_ends(play(scenario, {.payloads = Payloads::real})))
          << fault << ", seed " << seed;
    }
  }
}

TEST(Player, TheNumberOfThreadsChangesNothing) {
  const Scenario scenario = parse_scenario(R"(
    duration = "0.4s"
    event = [{ at = "0.1s", do = "pause", switches = ["spine0"], for = "20ms" },
             { at = "0.2s", do = "kill", jobs = ["ring3"], for = "20ms" },
             { at = "0.25s", do = "degrade", link = ["rack0", "spine1"], duplicate = 0.1, reorder = 0.1 }]
    [fabric]
    nic = "100Mbit"
    delay = "200us"
    delay_jitter = "20us"
    leaf_spine = { racks = 4, spines = 2, uplink = "300Mbit" }
    [[job]]
    name = "ring"
    count = 32
    workers = ["rack0", "rack1", "rack2", "rack3"]
    pattern = "ring"
    compute = "30ms"
    burst = "100KB"
    jitter = "10ms")",
                                           "test.toml");
  ASSERT_EQ(partition(scenario).shards, 4U);
  const Playback alone = play(scenario);
  EXPECT_GT(alone.run.bursts.size(), 100U);
  const Figures figures = compute_figures(scenario, alone.run.bursts);
  EXPECT_TRUE(figures.record_faults.empty());
  EXPECT_TRUE(audit(alone.run, figures).delivery_kept());
  for (const size_t threads : {2, 3, 4}) EXPECT_TRUE(play(scenario, {.threads = threads}).run.logs == alone.run.logs);
}

TEST(Player, LinkSamplesAddUpToWhatWasCarried) {
  const Playback playback = play_text(kTwoRings);
  const Scenario& scenario = playback.run.scenario;
  double busy = 0;
  for (const LinkSample& sample : playback.link_samples) {
    if (sample.link == 0) busy += sample.utilization * to_seconds(link_sample_interval(scenario));
  }
  EXPECT_NEAR(busy / to_seconds(Bytes(playback.ports[0].bytes) / scenario.links[0].rate), 1, 0.02);
}

class Outage : public testing::TestWithParam<const char*> {};

TEST_P(Outage, StallsTheJobUntilItIsUndone) {
  const Playback playback = play_text(kTwoRings + "[[event]]\nat = '1s'\nfor = '1.5s'\n" + GetParam());
  const std::vector<Duration> ends = burst_ends(playback);
  const auto count_between = [&](Duration from, Duration to) {
    return std::count_if(ends.begin(), ends.end(), [&](Duration end) { return from < end && end < to; });
  };
  EXPECT_GT(count_between(0s, 1s), 5);
  EXPECT_EQ(count_between(1100ms, 2500ms), 0);
  EXPECT_GT(count_between(2500ms, 5s), 5);
  const Figures figures = compute_figures(playback.run.scenario, playback.run.bursts);
  EXPECT_TRUE(figures.record_faults.empty());
  EXPECT_TRUE(audit(playback.run, figures).delivery_kept());
}

INSTANTIATE_TEST_SUITE_P(EveryEvent, Outage,
                         testing::Values("do = 'kill'\njobs = ['ring0']", "do = 'kill'\nworkers = ['ring0/2']",
                                         "do = 'kill'\nswitches = ['b']", "do = 'wipe'\nworkers = ['ring0/1']",
                                         "do = 'rollback'\nworkers = ['ring0/1']",
                                         "do = 'pause'\nworkers = ['ring0/0']", "do = 'pause'\nswitches = ['c']",
                                         "do = 'cut'\nlink = ['a', 'b']",
                                         "do = 'cut'\nlink = ['ring0/0', 'a']\none_way = true",
                                         "do = 'degrade'\nlink = ['b', 'c']\ncorrupt = 1"),
                         [](const auto& info) { return std::to_string(info.index); });

// The buffer holds half of the burst, so some flows lose their last packets while round trips are at their longest.
TEST(Player, AnIncastMakesUpForLostTailsOnceItsQueueHasDrained) {
  const Scenario scenario = parse_scenario(R"(
duration = "10s"
[fabric]
nic = "80Mbit"
links = [{ between = ["a", "b"], rate = "160Mbit" }, { between = ["b", "c"], rate = "160Mbit" }]
[[job]]
name = "incast"
workers = ["b", "c", "b", "c", "b", "c", "a", "b", "c"]
pattern = "incast"
compute = "149ms"
burst = "23KB"
)",
                                           "incast.toml");
  const Playback playback = play(scenario);
  ASSERT_TRUE(std::ranges::any_of(playback.ports, [](const PortCounters& port) { return port.overflowed > 0; }));
  for (const Burst& burst : playback.run.bursts) {
    EXPECT_LT(burst.end - burst.start, scenario.jobs[0].steps[0].solo * 3 / 2) << to_string(burst.start);
  }
}

}  // namespace
}  // namespace taketurns::sim
