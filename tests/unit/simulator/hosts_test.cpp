// The keys that make simulated hosts behave as real ones do.
#include <gmock/gmock.h>

#include "sim/player.h"
#include "support/scenarios.h"

namespace taketurns::sim {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

Scenario lone_job(const std::string& hosts, const Overrides& overrides = {}) {
  return two_switches("1s", hosts + pair_jobs(1), overrides);
}

/// The bursts of a job that sends one packet each time.
Record single_packets(const std::string& hosts) { return play(with_text(lone_job(hosts), "1MB", "1KB")).run.bursts; }
Duration last_time(const Record& bursts) { return bursts.back().end - bursts.back().start; }

TEST(Hosts, TimersAndPacketsBothWakeASleepingWorkerLate) {
  const Record ideal = single_packets("");
  const Record late = single_packets(R"(wake_up = "300us")");
  EXPECT_EQ(last_time(late), last_time(ideal) + 300us);
  EXPECT_GE(late.back().start - late.back().compute_start, ideal.back().start - ideal.back().compute_start + 300us);
}

TEST(Hosts, PacketsArriveOnlyAtInterrupts) {
  const Record bursts = single_packets(R"(interrupt_period = "700us")");
  ASSERT_GT(bursts.size(), 5U);
  for (const Burst& burst : bursts) EXPECT_EQ((burst.end - bursts.front().end) % 700us, 0us);
  EXPECT_LE(last_time(bursts), last_time(single_packets("")) + 700us);
}

TEST(Hosts, EachWorkerReplaysTheTraceWithItsOwnStretch) {
  const std::string trace = R"(delay_trace = { step = "1ms", delays_us = [400], stretch = )";
  const Duration ideal = last_time(single_packets(""));
  EXPECT_EQ(last_time(single_packets(trace + "[0, 2] }")), ideal + 800us);
  EXPECT_EQ(last_time(single_packets(trace + "[2, 0] }")), ideal);
}

TEST(Hosts, AStallInATraceBeginsAtOnceAndEndsTogether) {
  const DelayTrace trace{.step = 1ms, .delays = {0ms, 2ms, 1ms, 0ms}};
  const auto microseconds = [&](Duration time, double start = 0, double stretch = 1) {
    return std::round(to_seconds(trace.at(time, start, stretch)) * 1e6);
  };
  EXPECT_EQ(microseconds(900us), 0);
  for (const Duration time : {1100us, 1900us, 2500us}) EXPECT_EQ(time + 1us * microseconds(time), 3ms) << time.count();
  EXPECT_EQ(microseconds(5100us), 1900);
  EXPECT_EQ(microseconds(100us, 0.25), 1900);
  EXPECT_EQ(microseconds(2200us, 0, 2), 3800);
}

TEST(Hosts, TheCostOfBatchesLimitsTheRateUnlessThereAreThreadsEnough) {
  const Duration least = 2ms * (1'000'000 / kMaxBatchBytes - 4);  // One poll sends up to four batches.
  EXPECT_GT(last_time(play(lone_job(R"(batch_cost = "2ms")")).run.bursts), least);
  EXPECT_LT(last_time(play(lone_job("batch_cost = \"2ms\"\nrate_per_thread = \"1Mbit\"")).run.bursts), 11ms);
}

/// TCP sends one long burst from 90 ms on, through a NIC with half the rate that it was told.
Playback on_slowed_nic(const std::string& hosts, const std::string& events = "") {
  const std::string slowed = event("degrade", "link = ['job0/0', 'a']\nrate = '400Mbit'", "0s");
  const Scenario scenario =
      two_switches("500ms", hosts + pair_jobs(1) + slowed + events, {.policy = LabPolicy::tcp_cubic});
  return play(with_text(scenario, "1MB", "50MB"));
}

TEST(Hosts, ANicWithASendBufferBlocksInsteadOfDropping) {
  const auto dropped = [](const Playback& played) {
    return played.ports[played.run.scenario.workers[0].uplink].overflowed;
  };
  EXPECT_GT(dropped(on_slowed_nic("")), 0U);
  for (const char* hosts : {"send_buffer = '100KB'", "send_buffer = '900KB'"}) {
    const Playback played = on_slowed_nic(hosts);
    EXPECT_EQ(dropped(played), 0U);
    EXPECT_LT(last_time(played.run.bursts), 1050ms) << "the link stays busy";
  }
}

TEST(Hosts, ABlockedWorkerLeavesAboutItsSendBufferAtItsNic) {
  for (const double size : {100e3, 900e3}) {
    const Playback played =
        on_slowed_nic(fmt::format("send_buffer = '{}B'", size), event("kill", "workers = ['job0/0']", "400ms"));
    const Bytes after_death = Bytes(played.ports[0].bytes) - parse_rate("400Mbit") * 310ms;
    EXPECT_NEAR(after_death.count(), size, 0.2 * size + kMaxBatchBytes);
  }
}

TEST(Hosts, ADriverCanStateTheRateToAnUntunedWorker) {
  const auto dropped = [](const std::string& hosts) {
    const Scenario scenario = lone_job("buffer = \"200us\"\n" + hosts, {.untuned = true});
    return play(scenario).ports[scenario.workers[0].uplink].overflowed;
  };
  EXPECT_NE(dropped("driver_states_rate = true"), dropped(""));
}

TEST(Hosts, AKeyOverridesTheMeasuredFigures) {
  const HostNoiseModel hosts = lone_job("wake_up = \"0s\"\nhosts = \"Measured\"").noise;
  EXPECT_EQ(hosts.wake_up, 0us);
  EXPECT_EQ(hosts.interrupt_period, 16us);
}

TEST(Hosts, BadValuesAreRefused) {
  for (const auto& [key, cause] : std::initializer_list<std::pair<std::string, std::string>>{
           {R"(hosts = "real")", "test.toml:6: hosts: \"real\" is not one of ideal, measured"},
           {"wake_up = 19", "wake_up: it must be text in quotes"},
           {R"(interrupt_period = "-1us")", "interrupt_period: "},
           {R"(batch_cost = "2s")", "batch_cost: it can be at most 1s"},
           {R"(rate_per_thread = "0Gbit")", "rate_per_thread: "},
           {R"(send_buffer = "0B")", "send_buffer: "},
           {R"(delay_trace = "usual")", "delay_trace: it must be a table"},
           {R"(delay_trace = { step = "0s", delays_us = [1] })", "step: it cannot be zero"},
           {R"(delay_trace = { step = "1ms", delays_us = [] })", "at least one delay"},
           {R"(delay_trace = { step = "1ms", delays_us = [1, nan] })", "delays_us: it must be a number from 0"},
           {R"(delay_trace = { step = "1ms", delays_us = [1], stretch = [] })", "at least one factor"},
           {R"(delay_trace = { step = "1ms", delays_us = [1], stretch = 1e-300 })", "0, or at least 0.001"},
           {"driver_states_rate = 1", "it must be true or false"}}) {
    EXPECT_THAT([text = key] { lone_job(text); }, ThrowsMessage<Error>(HasSubstr(cause)));
  }
}

}  // namespace
}  // namespace taketurns::sim
