#include <gtest/gtest.h>

#include "audit/audit.h"
#include "sim/fabric.h"
#include "sim/partition.h"
#include "sim/player.h"

namespace taketurns::sim {
namespace {

using namespace std::chrono_literals;

constexpr size_t kStride = 1472;  // With its headers, a datagram takes a whole number of nanoseconds.

/// A chain of ports from one host to another.
class Chain : private Receiver {
 public:
  Chain(bool whole_batches, const std::vector<const char*>& rates, Duration buffer = 10ms)
      : fabric(queue, {.route = [this](HostId, HostId) { return route_; }, .whole_batches = whole_batches}) {
    for (const char* rate : rates) route_.push_back(fabric.add_port({parse_rate(rate), buffer, 10us, Random(1)}));
    fabric.add_host(*this);
    fabric.add_host(*this);
  }

  /// Sends two batches of ten numbered datagrams.
  Chain& play() {
    std::vector<std::byte> bytes(20 * kStride);
    for (size_t at = 0; at < bytes.size(); ++at) bytes[at] = static_cast<std::byte>(at / kStride);
    fabric.send({.from = 0, .to = 1, .bytes = std::span(bytes).first(10 * kStride), .stride = kStride});
    fabric.send({.from = 0, .to = 1, .bytes = std::span(bytes).last(10 * kStride), .stride = kStride});
    queue.run_until(Time(1s));
    return *this;
  }

  EventQueue queue;
  Fabric fabric;
  std::vector<Time> deliveries;
  std::vector<std::byte> received;

 private:
  void receive(const Datagram& datagram) override {
    deliveries.push_back(queue.now());
    received.insert(received.end(), datagram.bytes.begin(), datagram.bytes.end());
  }

  std::vector<PortId> route_;
};

TEST(WholeBatches, EachArrivesWhenItsLastDatagramWould) {
  Chain whole(true, {"10Gbit", "10Gbit", "1Gbit"});
  Chain single(false, {"10Gbit", "10Gbit", "1Gbit"});
  EXPECT_EQ(whole.play().received, single.play().received);
  EXPECT_EQ(whole.deliveries, (std::vector{single.deliveries.at(9), single.deliveries.at(19)}));
  EXPECT_EQ(whole.fabric.datagrams_sent(), 20U);
  EXPECT_EQ(whole.fabric.port(2).counters().packets, 20U);
  EXPECT_EQ(whole.fabric.port(2).counters().bytes, single.fabric.port(2).counters().bytes);
}

TEST(WholeBatches, AFasterLinkTakesTheDatagramsOneByOne) {
  Chain whole(true, {"1Gbit", "10Gbit"});
  Chain single(false, {"1Gbit", "10Gbit"});
  EXPECT_EQ(whole.play().received, single.play().received);
  EXPECT_EQ(whole.deliveries, single.deliveries);
}

TEST(WholeBatches, AFullQueueDropsTheSameDatagrams) {
  Chain whole(true, {"2Gbit", "1Gbit"}, 115us);
  Chain single(false, {"2Gbit", "1Gbit"}, 115us);
  for (Chain* chain : {&whole, &single}) chain->fabric.port(1).impair({.rate = parse_rate("500Mbit")});
  EXPECT_EQ(whole.play().received, single.play().received);
  EXPECT_GT(whole.fabric.port(1).counters().overflowed, 0U);
}

TEST(WholeBatches, ALossyLinkDropsTheSameDatagrams) {
  Chain whole(true, {"1Gbit", "1Gbit"});
  Chain single(false, {"1Gbit", "1Gbit"});
  for (Chain* chain : {&whole, &single}) chain->fabric.port(1).impair({.loss = 0.5});
  EXPECT_EQ(whole.play().received, single.play().received);
  EXPECT_GT(whole.fabric.port(1).counters().lost, 0U);
}

TEST(WholeBatches, NeitherThreadsNorPayloadsChangeARunWithFaults) {
  const Scenario scenario = parse_scenario(R"(
    duration = "40ms"
    event = [{ at = "10ms", do = "pause", switches = ["spine0"], for = "2ms" },
             { at = "15ms", do = "kill", switches = ["spine1"], for = "2ms" },
             { at = "20ms", do = "kill", jobs = ["ring3"], for = "2ms" },
             { at = "25ms", do = "degrade", link = ["rack0", "spine1"], duplicate = 0.1, corrupt = 0.01 }]
    [fabric]
    nic = "100Gbit"
    buffer = "200us"
    mtu = 9000
    hosts = "measured"
    whole_batches = true
    leaf_spine = { racks = 4, spines = 2, uplink = "100Gbit" }
    [[job]]
    name = "ring"
    count = 16
    workers = ["rack0", "rack1", "rack2", "rack3"]
    pattern = "ring"
    compute = "5ms"
    burst = "2MB"
    jitter = "1ms")",
                                           "test.toml");
  ASSERT_EQ(partition(scenario).shards, 2U);
  const Playback alone = play(scenario);
  EXPECT_GT(alone.datagrams, 2 * alone.batches);
  EXPECT_TRUE(audit(alone.run, compute_figures(alone.run)).delivery_kept());
  EXPECT_TRUE(play(scenario, {.threads = 2}).run.logs == alone.run.logs);
  const Playback real = play(scenario, {.payloads = Payloads::real});
  EXPECT_TRUE(std::ranges::equal(real.run.bursts, alone.run.bursts, {}, &Burst::end, &Burst::end));
}

}  // namespace
}  // namespace taketurns::sim
