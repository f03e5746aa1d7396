#include "switch/switch_process.h"

#include <gtest/gtest.h>

#include <thread>

#include "support/scenarios.h"
#include "switch/addresses.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

const Address kLoopback = Address::ipv4(0x7f000001, 0);

/// Whether the two switches are joined as on two hosts, by UDP, or as on one.
class TwoSwitches : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(SwitchProcess, TwoSwitches, testing::Bool(),
                         [](const auto& apart) { return apart.param ? "Apart" : "Together"; });

// In slow motion the buffer lasts two seconds, so the queue stays full however busy the machine is.
TEST_P(TwoSwitches, HoldALinksRateWithinOnePercentOnRealSockets) {
  constexpr double kSlow = 200;
  constexpr size_t kBatch = 4;
  constexpr size_t kFull = 1472;
  const Scenario scenario = two_switches("10s", pair_jobs(1));
  const UdpSocket reservation(kLoopback);
  const uint16_t port = reservation.address().port;
  UdpSocket sender(worker_address(0, port));
  UdpSocket receiver(worker_address(1, port));
  SwitchSockets a(kLoopback);
  SwitchSockets b(kLoopback);
  std::vector<PartId> owners;
  owners.reserve(scenario.links.size());
  for (const Link& link : scenario.links) owners.push_back(link.from.id);  // Worker n hangs off switch n.
  const std::vector<Address> trunks{a.trunk.address(), b.trunk.address()};
  const std::vector<PartId> parts{0, 1};
  const LocalTrunks together(scenario, owners, parts);
  const std::array apart{LocalTrunks(scenario, owners, {&parts[0], 1}), LocalTrunks(scenario, owners, {&parts[1], 1})};
  const Time origin = TransportClock(kSlow).now();
  const auto setup = [&](PartId part) {
    return SwitchSetup{.part = part,
                       .owners = owners,
                       .neighbours = (GetParam() ? apart[part] : together).end_of(part),
                       .trunks = std::span(trunks).first(GetParam() ? trunks.size() : 0),
                       .worker_port = port,
                       .origin = origin,
                       .slow = kSlow};
  };
  SwitchCounters counters;
  SwitchProcess first(scenario, setup(0), a, counters);
  SwitchProcess second(scenario, setup(1), b, counters);

  // A busy machine can only delay a batch. So the least lag behind the link's rate, early and late, must agree.
  const Duration packet_time = Bytes(1500) / (scenario.nic / kSlow);
  constexpr size_t kPackets = 1500;
  constexpr size_t kWindow = 500;
  std::array<Duration, 3> min_lag{kForever, kForever, kForever};
  const std::vector<std::byte> batch(kBatch * kFull);
  std::vector<std::byte> buffer(UdpSocket::kReceiveBufferSize);
  const Time began = std::chrono::steady_clock::now();
  for (size_t sent = 0, received = 0; received < kPackets; std::this_thread::sleep_for(200us)) {
    ASSERT_LT(std::chrono::steady_clock::now() - began, 120s);
    if (sent < received + kWindow) sent += kBatch * sender.send(worker_address(1, a.edge.address().port), batch, kFull);
    first.serve();
    second.serve();
    while (const auto arrival = receiver.receive(buffer)) {
      ASSERT_EQ(arrival->from, worker_address(0, b.edge.address().port));
      ASSERT_EQ(arrival->stride, kFull);
      Duration& lag = min_lag[std::min<size_t>(3 * received / kPackets, 2)];
      received += arrival->datagrams.size() / kFull;
      lag = std::min<Duration>(lag, arrival->arrived - began - received * packet_time);
    }
  }
  EXPECT_GT(min_lag[0], 0s);
  EXPECT_LT(abs(min_lag[2] - min_lag[0]), kPackets / 3 * packet_time / 100);
  EXPECT_GE(counters.delivered, kPackets);
}

TEST(SwitchProcess, TakesBundlesOnlyFromTheRunsOwnSwitches) {
  const Scenario scenario = two_switches("10s", pair_jobs(1));
  const UdpSocket reservation(kLoopback);
  const uint16_t port = reservation.address().port;
  UdpSocket sender(worker_address(0, port));
  UdpSocket receiver(worker_address(1, port));
  std::vector<PartId> owners;
  owners.reserve(scenario.links.size());
  for (const Link& link : scenario.links) owners.push_back(link.from.id);
  const std::vector<PartId> parts{0, 1};
  const std::array apart{LocalTrunks(scenario, owners, {&parts[0], 1}), LocalTrunks(scenario, owners, {&parts[1], 1})};
  SwitchSockets listed(kLoopback);
  SwitchSockets stranger(kLoopback);
  SwitchSockets last(kLoopback);
  const std::vector<Address> trunks{listed.trunk.address(), last.trunk.address()};
  const auto setup = [&, origin = TransportClock(1).now()](PartId part) {
    return SwitchSetup{.part = part,
                       .owners = owners,
                       .neighbours = apart[part].end_of(part),
                       .trunks = trunks,
                       .worker_port = port,
                       .origin = origin};
  };
  SwitchCounters counters;
  SwitchProcess target(scenario, setup(1), last, counters);

  // The bundles from another address and with another key are sent first, so they would arrive first.
  for (const auto& [sockets, size] : {std::pair(&stranger, 100U), std::pair(&listed, 150U), std::pair(&listed, 200U)}) {
    SwitchSetup own = setup(0);
    if (size == 150) own.key = Key::generate();
    SwitchProcess source(scenario, own, *sockets, counters);
    ASSERT_TRUE(sender.send(worker_address(1, sockets->edge.address().port), std::vector<std::byte>(size), size));
    for (int round = 0; round < 50; ++round, std::this_thread::sleep_for(1ms)) {
      source.serve();
      target.serve();
    }
  }
  std::vector<std::byte> buffer(UdpSocket::kReceiveBufferSize);
  const auto arrival = receiver.receive(buffer);
  ASSERT_TRUE(arrival);
  EXPECT_EQ(arrival->datagrams.size(), 200U);
}

TEST(SwitchProcess, RepliesFindTheirPortsAndKeepTheirPlaceAmongData) {
  const Scenario scenario = two_switches("10s", R"(
[[job]]
name = "job"
workers = ["a", "a"]
pattern = "ring"
compute = "90ms"
burst = "1MB"
)");
  const UdpSocket reservation(kLoopback);
  const uint16_t port = reservation.address().port;
  std::array first{UdpSocket(worker_address(0, port)), UdpSocket(worker_address(0, 0))};
  UdpSocket second(worker_address(1, port));
  SwitchSockets sockets(kLoopback);
  const std::vector<PartId> owners(scenario.links.size(), 0);
  const LocalTrunks trunks(scenario, owners, std::span(owners).first(1));
  SwitchCounters counters;
  SwitchProcess process(scenario, {.owners = owners, .neighbours = trunks.end_of(0), .worker_port = port}, sockets,
                        counters);
  std::vector<std::byte> buffer(UdpSocket::kReceiveBufferSize);
  const auto await = [&](UdpSocket& socket) {
    for (const Time end = std::chrono::steady_clock::now() + 60s; std::chrono::steady_clock::now() < end;) {
      process.serve();
      if (const auto batch = socket.receive(buffer)) return *batch;
    }
    throw std::runtime_error("nothing arrived");
  };
  const std::vector<std::byte> bytes(100);
  const uint16_t edge = sockets.edge.address().port;

  first[1].send(worker_address(1, edge), bytes, bytes.size());
  const Address other_port = await(second).from;
  EXPECT_EQ(other_port.host, worker_address(0, 0).host);
  EXPECT_NE(other_port.port, edge);

  for (int round = 0; round < 2; ++round) {
    second.send(other_port, bytes, bytes.size());
    second.send(worker_address(0, edge), bytes, bytes.size());
  }
  std::vector<Time> arrivals;
  for (const size_t socket : {1, 0, 1, 0}) {
    const ReceivedBatch batch = await(first[socket]);
    EXPECT_EQ(batch.from, worker_address(1, edge));
    arrivals.push_back(batch.arrived);
  }
  EXPECT_TRUE(std::ranges::is_sorted(arrivals));
}

TEST(Lateness, QuantilesAreWithinAQuarterAboveTheTruth) {
  for (Duration late = 4us; late < 10s; late += late / 7) {
    Lateness histogram;
    for (int index = 0; index < 100; ++index) histogram.add(index < 95 ? -1ms : late);
    EXPECT_EQ(histogram.quantile(0.9), 1us);
    EXPECT_GT(histogram.quantile(0.99), late);
    EXPECT_LE(histogram.quantile(0.99), late + late / 4);
  }
  EXPECT_EQ(Lateness().quantile(0.99), 0s);
}

}  // namespace
}  // namespace taketurns
