// Round-robin classes, and links with delays of their own.
#include <gmock/gmock.h>

#include "audit/audit.h"
#include "sim/partition.h"
#include "sim/player.h"
#include "support/scenarios.h"

namespace taketurns::sim {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(RoundRobin, SharesBytesByWeightWhateverThePacketsSizes) {
  struct Packet {
    int own;
    Bytes size;
  };
  std::array packets{Packet{0, Bytes(9000)}, Packet{1, Bytes(100)}, Packet{3, Bytes(1500)}};
  RoundRobin<Packet> queues(std::array{20, 10, 70, 50}, Bytes(1500));
  for (Packet& packet : packets) {
    for (int count = 0; count < 20'000; ++count) queues.push(packet, 16 * packet.own, packet.size);
  }
  std::array<Bytes, 4> sent;
  for (int count = 0; count < 20'000; ++count) {
    const Packet& packet = queues.pop();
    sent[packet.own] += packet.size;
  }
  EXPECT_NEAR(sent[0] / sent[1], 2, 0.02);
  EXPECT_NEAR(sent[3] / sent[1], 5, 0.02);
  EXPECT_EQ(queues.waiting(16) + sent[1], Bytes(2'000'000));
}

/// A job with bursts of 100 ms in the second class, and TCP that never pauses in the first.
Scenario beside_tcp(const std::string& events = "") {
  return two_switches("3s", R"(class_weights = [1, 3]
[[job]]
name = "marked"
workers = ["a", "b"]
pattern = "pairs"
compute = "300ms"
burst = "10MB"
policy = "tcp-cubic"
dscp = 34
[[job]]
name = "plain"
workers = ["a", "b"]
pattern = "pairs"
compute = "0ms"
burst = "300MB"
policy = "tcp-cubic"
)" + events);
}

TEST(RoundRobin, AClassGetsItsShareOfALinkAndLeavesTheRestToOthers) {
  const Playback played = play(beside_tcp());
  const Burst burst = bursts_of(played.run.bursts, 0).back();
  EXPECT_NEAR(to_seconds(burst.end - burst.start), 0.1 / 0.75 * 1500 / 1438, 0.005);
  EXPECT_GT(played.ports[0].overflowed, 0U);
  for (const LinkSample& sample : played.link_samples) {
    if (sample.link != 0 || sample.time < 1s) continue;
    EXPECT_GT(sample.utilization, 0.99);
  }
  const Duration longest = std::ranges::max(played.link_samples, {}, &LinkSample::queue).queue;
  EXPECT_THAT(longest, testing::AllOf(testing::Gt(9ms), testing::Le(10ms)));
}

TEST(RoundRobin, NothingLeavesASwitchThatIsDownAndAllIsDeliveredAfterwards) {
  for (const std::string_view action : {"pause", "kill"}) {
    const Playback played = play(beside_tcp(event(action, R"(switches = ["a"])", "1s", "500ms")));
    for (const LinkSample& sample : played.link_samples) {
      EXPECT_TRUE(sample.link != 0 || sample.time <= 1020ms || sample.time >= 1500ms || sample.utilization == 0);
    }
    EXPECT_TRUE(std::ranges::all_of(played.run.bursts, &Burst::ok));
    EXPECT_TRUE(audit(played.run, compute_figures(played.run)).delivery_kept());
  }
}

TEST(RoundRobin, BadWeightsAndMarksAreRefused) {
  for (const auto& [keys, cause] : std::initializer_list<std::pair<std::string, std::string>>{
           {"class_weights = 3", "class_weights: it must list from 2 to 8 weights"},
           {"class_weights = [1, 1, 1, 1, 1, 1, 1, 1, 1]", "from 2 to 8 weights"},
           {"class_weights = [0, 1]", "a whole number from 1 to 1000"},
           {"class_weights = [1, 3]\nclasses = 2", "strict-priority classes too"}}) {
    EXPECT_THAT([text = keys] { two_switches("1s", text + pair_jobs(1)); }, ThrowsMessage<Error>(HasSubstr(cause)));
  }
  EXPECT_THAT([] { two_switches("1s", pair_jobs(1) + "dscp = 64"); }, ThrowsMessage<Error>(HasSubstr("from 0 to 63")));
  EXPECT_THAT([] { two_switches("1s", pair_jobs(1) + "own_class = true"); }, ThrowsMessage<Error>(HasSubstr("dscp")));
}

TEST(LinkDelay, ReplacesTheFabricsOnThatLinkAlone) {
  const Scenario near = with_text(two_switches("1s", pair_jobs(1)), "1MB", "1KB");
  const Scenario far = with_text(near, R"(rate = "800Mbit")", R"(rate = "800Mbit", delay = "2ms")");
  EXPECT_EQ(far.delay_along(far.jobs[0].flows[0].route), 2020us);
  const Burst one = play(near).run.bursts.back();
  const Burst other = play(far).run.bursts.back();
  EXPECT_EQ((other.end - other.start) - (one.end - one.start), 1990us);
}

TEST(LinkDelay, AShortOneGivesTheSameRecordOnAnyNumberOfThreads) {
  const Scenario scenario = parse_scenario(R"(duration = "20ms"
[fabric]
nic = "10Gbit"
delay = "200us"
hosts = "measured"
class_weights = [1, 3]
links = [{ between = ["a", "b"], rate = "100Gbit", delay = "5us" }]
[[job]]
name = "job"
count = 64
workers = ["a", "b"]
pattern = "pairs"
compute = "4ms"
burst = "500KB"
)",
                                           "test.toml");
  ASSERT_GT(partition(scenario).shards, 1U);
  EXPECT_EQ(scenario.shortest_delay(), 5us);
  EXPECT_EQ(play(scenario, {.threads = 1}).run.logs, play(scenario, {.threads = 2}).run.logs);
}

}  // namespace
}  // namespace taketurns::sim
