// The scenario keys that make a run harder, as the simulator plays them.
#include <gmock/gmock.h>

#include "sim/player.h"
#include "support/scenarios.h"

namespace taketurns::sim {
namespace {

using namespace std::chrono_literals;

Duration time_of(const Burst& burst) { return burst.end - burst.start; }

// With no jitter at all, the phase of their packets decides which flow a full queue drops, and so their shares.
TEST(SimulatedTcp, FillsTheBufferAndTheLinkAndSharesIt) {
  const std::string restless = R"(delay_jitter = "10us"
[[job]]
name = "job"
count = 2
workers = ["a", "b"]
pattern = "pairs"
compute = "0ms"
burst = "50MB"
)";
  for (const LabPolicy policy : {LabPolicy::tcp_cubic, LabPolicy::tcp_reno}) {
    for (const uint64_t seed : {101, 102, 103}) {
      const Playback played = play(two_switches("24s", restless, {.policy = policy, .seed = seed}));
      EXPECT_GT(played.ports[0].overflowed, 0U);
      EXPECT_LT(played.ports[0].overflowed, played.ports[0].packets / 50);
      EXPECT_GE(played.run.bursts.size(), 46U);
      for (const JobId job : {0, 1}) EXPECT_NEAR(bursts_of(played.run.bursts, job).size(), 24, 6) << seed;
    }
  }
  EXPECT_THROW(play(two_switches("1s", pair_jobs(1), {.policy = LabPolicy::tcp_bbr})), Error);
}

TEST(Impairments, APolicerDropsAndNeverQueues) {
  const Scenario plain = two_switches("1s", pair_jobs(1) + R"(nic = "8Gbit")", {.policy = LabPolicy::tcp_reno});
  const Playback played = play(with_text(plain, R"(rate = "800Mbit")", R"(rate = "800Mbit", policer = "2ms")"));
  EXPECT_GT(played.ports[0].overflowed, 0U);
  for (const LinkSample& sample : played.link_samples) EXPECT_EQ(sample.queue, 0s);
  ASSERT_GT(played.run.bursts.size(), 4U);
  for (const Burst& burst : played.run.bursts) EXPECT_GT(time_of(burst), 8ms);
}

TEST(Impairments, WithClassesAcksPassAQueueThatTcpFills) {
  const Scenario fifo = two_switches("2s", R"(
[[job]]
name = "small"
workers = ["a", "b"]
pattern = "pairs"
compute = "50ms"
burst = "1KB"
[[job]]
name = "opposite"
count = 2
workers = ["b", "a"]
pattern = "pairs"
compute = "0ms"
burst = "100MB"
policy = "tcp-cubic"
)");
  const auto mean_time_to_ack = [](const Scenario& scenario) {
    const Playback played = play(scenario);
    Duration sent{};
    Duration total{};
    for (const LogEntry& entry : played.run.logs[0]) {
      if (entry.kind == LogKind::sent) sent = entry.time;
      if (entry.kind == LogKind::acknowledged) total += entry.time - sent;
    }
    return total / std::ssize(bursts_of(played.run.bursts, 0));
  };
  EXPECT_LT(mean_time_to_ack(with_text(fifo, "[fabric]", "[fabric]\nclasses = 2")) + 4ms, mean_time_to_ack(fifo));
}

TEST(Impairments, AJobsOwnNicSetsItsPaceWhetherItIsToldOrNot) {
  for (const bool untuned : {false, true}) {
    const Scenario scenario = two_switches("1s", pair_jobs(1) + R"(nic = "200Mbit")", {.untuned = untuned});
    EXPECT_EQ(scenario.settings(0).nic_rate, untuned ? Rate() : parse_rate("200Mbit"));
    EXPECT_EQ(scenario.jobs[0].steps[0].solo, 40ms);
    EXPECT_GT(time_of(play(scenario).run.bursts.back()), 40ms);
  }
}

TEST(Impairments, ADegradeLengthensALinkForItsTime) {
  const std::string longer = event("degrade", "link = [\"a\", \"b\"]\ndelay = \"20ms\"", "1s", "1s");
  const Record bursts = play(two_switches("4s", pair_jobs(1) + longer)).run.bursts;
  for (const Burst& burst : bursts) EXPECT_TRUE(burst.start < 1s || burst.end > 2s || time_of(burst) > 30ms);
  EXPECT_LT(time_of(bursts.back()), 12ms);
}

TEST(Impairments, AnAbsentHostDelaysBursts) {
  const Scenario calm = two_switches("2s", pair_jobs(1));
  const Scenario busy = with_text(calm, "[fabric]", "[fabric]\nlongest_absence = \"50ms\"");
  EXPECT_LT(play(busy).run.bursts.size() + 2, play(calm).run.bursts.size());
}

TEST(Impairments, AClockStepShortensNoCompute) {
  const std::string steps =
      R"(clock_step = [{ worker = 0, at = "0.55s", by = "1s" }, { worker = 1, at = "1s", by = "5ms", clock = "wall" }])";
  PlayOptions options;
  Host* sender = nullptr;
  const Scenario scenario = two_switches("2s", pair_jobs(1) + steps);
  options.make_worker = [&](Transport& transport, LogSink& log, WorkerSetup setup, Host& host) {
    if (setup.id == 0) sender = &host;
    return std::make_shared<SyntheticWorker>(scenario, transport, log, std::move(setup));
  };
  std::vector<Duration> leads;
  options.on_progress = [&](Duration) { leads.push_back(sender->clock() - sender->true_time()); };
  const Record bursts = play(scenario, options).run.bursts;
  EXPECT_EQ(leads.back() - leads.front(), 1s);
  EXPECT_GT(bursts.back().end, 1500ms);
  for (const Burst& burst : bursts) EXPECT_GE(burst.start - burst.compute_start, 90ms);
}

TEST(Impairments, AJobMayDeclareOtherSizesThanItSends) {
  const std::string job = R"(
[[job]]
name = "job"
count = 2
workers = ["a", "b"]
pattern = "pairs"
compute = ["10ms", "10ms", "10ms"]
burst = ["1MB", "2MB", "4MB"]
declare = ["10KB", "None", "8MB"]
)";
  const Scenario scenario = two_switches("1s", job);
  const auto declares = [](double part) { return testing::Field(&Step::declared, part); };
  EXPECT_THAT(scenario.jobs[0].steps, testing::ElementsAre(declares(0.01), declares(0), declares(2)));
  const Record bursts = play(scenario).run.bursts;
  EXPECT_GT(bursts.size(), 20U);
  EXPECT_THAT(bursts, testing::Each(testing::Field(&Burst::ok, true)));
  EXPECT_NE(bursts.back().end, play(with_text(scenario, "declare", "#")).run.bursts.back().end);
  EXPECT_THROW(with_text(scenario, R"("None", )", ""), Error);
}

}  // namespace
}  // namespace taketurns::sim
