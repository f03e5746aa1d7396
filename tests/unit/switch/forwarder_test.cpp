#include "switch/forwarder.h"

#include <gmock/gmock.h>

#include <numeric>

#include "support/scenarios.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kFull = 1472;
constexpr Duration kPacketTime = 15us;  // 1,500 bytes at 800 Mbit/s.
constexpr Duration kDelay = 10us;
constexpr uint64_t kRun = 7;
const Time kOrigin(100s);

struct Arrival {
  WorkerId source;
  WorkerId target;
  std::vector<std::vector<std::byte>> datagrams;
  Duration due;
  Duration at;
  int switches;
  PortPair ports;
};

/// Switch "a" and switch "b", one part each, in virtual time. Jobs send from even workers on "a" to odd ones on "b".
class Network : ForwarderOutput {
 public:
  explicit Network(const std::string& events = "") : Network(two_switches("10s", pair_jobs(2) + events)) {}
  explicit Network(Scenario scenario) : scenario_(std::move(scenario)) {
    for (const Link& link : scenario_.links) {
      owners_.push_back(link.from.is_worker ? scenario_.workers[link.from.id].attached_to : link.from.id);
    }
    for (const PartId part : {0, 1}) {
      parts_.emplace_back(scenario_, ForwarderOptions{part, owners_, kRun, kOrigin, 100us},
                          static_cast<ForwarderOutput&>(*this));
    }
  }

  /// Each datagram is filled with the next number.
  void send(WorkerId source, WorkerId target, size_t count, size_t size = kFull) {
    send({source, target}, count, size);
  }
  void send(const Headers& headers, size_t count, size_t size = kFull) {
    std::vector<std::byte> batch;
    for (size_t index = 0; index < count; ++index) batch.insert(batch.end(), size, static_cast<std::byte>(sent_++));
    part(headers.source % 2).from_worker(headers, batch, size, now_);
  }

  /// The switches wake only every `step`.
  void run_for(Duration time, Duration step = 1us) {
    for (const Time end = now_ + time; now_ < end;) {
      now_ += step;
      for (Forwarder& forwarder : parts_) forwarder.poll(now_);
    }
  }

  Forwarder& part(PartId id) { return parts_[id]; }

  std::vector<int> numbers() const {
    std::vector<int> all;
    for (const Arrival& delivery : deliveries) {
      for (const auto& datagram : delivery.datagrams) all.push_back(static_cast<int>(datagram.back()));
    }
    return all;
  }

  std::vector<Arrival> deliveries;
  std::vector<std::vector<std::byte>> bundles;
  std::vector<LinkSample> samples;
  std::function<Duration()> transit = [] { return Duration(); };

 private:
  Time now() override { return now_; }
  void deliver(std::span<const ForwardedBatch> batches) override {
    for (const auto& [source, target, ports, pieces, stride, due, switches] : batches) {
      Arrival& delivery =
          deliveries.emplace_back(Arrival{source, target, {}, due - kOrigin, now_ - kOrigin, switches, ports});
      for (const iovec& piece : pieces) {
        EXPECT_TRUE(piece.iov_len == stride || (&piece == &pieces.back() && piece.iov_len < stride));
        const auto* bytes = static_cast<const std::byte*>(piece.iov_base);
        delivery.datagrams.emplace_back(bytes, bytes + piece.iov_len);
      }
    }
  }
  void relay(PartId to, ByteSpan bundle) override {
    bundles.emplace_back(bundle.begin(), bundle.end());
    part(to).from_switch(bundle, now_ + transit());
  }
  size_t bundle_limit(PartId /*part*/) override { return 16'000; }
  void record(size_t /*interval*/, const LinkSample& sample) override { samples.push_back(sample); }

  Scenario scenario_;
  std::vector<PartId> owners_;
  std::deque<Forwarder> parts_;
  Time now_ = kOrigin;
  size_t sent_ = 0;
};

std::string link_event(std::string_view action, const std::string& details, std::string_view length = "") {
  return event(action, "link = [\"a\", \"b\"]\n" + details, "1ms", length);
}

TEST(Forwarder, APacketTakesEachLinksTimeAndDelay) {
  Network network;
  network.send(0, 1, 1);
  network.run_for(1ms);
  ASSERT_EQ(network.deliveries.size(), 1);
  const Arrival& delivery = network.deliveries.front();
  EXPECT_EQ(std::pair(delivery.source, delivery.target), std::pair(0U, 1U));
  EXPECT_EQ(delivery.at, 3 * (kPacketTime + kDelay));
  EXPECT_EQ(delivery.switches, 2);
  EXPECT_THAT(delivery.datagrams, ElementsAre(std::vector<std::byte>(kFull)));
}

TEST(Forwarder, ABatchCrossesPacketByPacketAndArrivesWholeWithItsLast) {
  Network network;
  network.send(0, 1, 40);
  network.run_for(2ms);
  ASSERT_EQ(network.deliveries.size(), 1);
  EXPECT_EQ(network.deliveries.front().datagrams.size(), 40);
  EXPECT_EQ(network.deliveries.front().at, 3 * (kPacketTime + kDelay) + 39 * kPacketTime);
}

TEST(Forwarder, LateWakeUpsDoNotAddUpFromHopToHop) {
  Network network;
  network.send(0, 1, 1);
  network.run_for(2ms, 700us);
  ASSERT_EQ(network.deliveries.size(), 1);
  EXPECT_EQ(network.deliveries.front().due, 3 * (kPacketTime + kDelay));
}

TEST(Forwarder, ASharedLinkHoldsItsRateHoweverLateTheSwitchesWake) {
  for (const Duration step : {Duration(10us), Duration(600us), Duration(3ms)}) {
    Network network;
    for (int round = 0; round < 200; ++round) {  // Each sender at its NIC's rate, for 600 ms.
      for (int batch = 0; batch < 10; ++batch) network.send(2 * (batch % 2), 2 * (batch % 2) + 1, 40);
      network.run_for(3ms, step);
    }
    double packets = 0;
    for (const Arrival& delivery : network.deliveries) {
      ASSERT_GE(delivery.at, delivery.due);
      packets += static_cast<double>(delivery.datagrams.size());
    }
    EXPECT_NEAR(packets * to_seconds(kPacketTime) / 0.6, 1, 0.01) << to_string(step);
    const LinkSample& busy = *std::find_if(network.samples.rbegin(), network.samples.rend(),
                                           [](const LinkSample& sample) { return sample.link == 0; });
    EXPECT_GT(busy.utilization, 0.95);
    EXPECT_GT(busy.drops, 0);
    EXPECT_NEAR(to_seconds(busy.queue), 0.010, 0.0001);
  }
}

TEST(Forwarder, AFullQueueDropsSinglePacketsAndTheRestOfTheirBatchStillArrives) {
  Network network;
  for (int batch = 0; batch < 20; ++batch) network.send(0, 1, 40);
  network.run_for(20ms);
  EXPECT_EQ(network.numbers().size(), 10ms / kPacketTime + 1);
  EXPECT_EQ(network.deliveries.back().datagrams.size(), network.numbers().size() % 40);
}

TEST(Forwarder, UnevenTransitBetweenProcessesKeepsAPathsOrder) {
  Network network;
  Random random(1);
  network.transit = [&] { return random.up_to(500us); };
  for (int batch = 0; batch < 50; ++batch) network.send(0, 1, 5);
  network.run_for(20ms);
  std::vector<int> expected(250);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(network.numbers(), expected);
}

TEST(Forwarder, PortsArriveWithTheirPacketsAndOnOneRouteKeepTheirOrder) {
  Network network;
  Random random(1);
  network.transit = [&] { return random.up_to(500us); };
  for (PortSlot port = 0; port < 50; ++port) network.send({0, 1, {port, 3}}, 5);
  network.run_for(20ms);
  ASSERT_EQ(network.deliveries.size(), 50);
  for (PortSlot port = 0; port < 50; ++port) EXPECT_EQ(network.deliveries[port].ports, (PortPair{port, 3}));
}

TEST(Forwarder, AMarkedPacketPassesAQueueOnlyWhereThereAreClasses) {
  for (const int classes : {1, 2}) {
    Scenario scenario = two_switches("10s", pair_jobs(1));
    scenario.classes = classes;
    Network network(scenario);
    for (int batch = 0; batch < 5; ++batch) network.send(0, 1, 20);
    network.send({.source = 0, .target = 1, .dscp = 48}, 1, 100);
    network.run_for(5ms);
    EXPECT_EQ(classes == 1 ? network.numbers().back() : network.numbers().front(), 100);
  }
}

TEST(Forwarder, AStoppedSwitchCannotSpendTheTimeThatPassed) {
  Network network;
  network.send(0, 1, 1);
  network.run_for(1s, 1s);
  ASSERT_EQ(network.deliveries.size(), 1);
  EXPECT_GE(network.deliveries.front().due, 990ms);
}

TEST(Forwarder, AOneWayCutDropsThatWayUntilItIsRepaired) {
  Network network(link_event("cut", "one_way = true", "2ms"));
  for (int round = 0; round < 3; ++round) {
    network.send(0, 1, 1);
    network.send(1, 0, 1);
    network.run_for(1600us);
  }
  EXPECT_THAT(network.numbers(), testing::UnorderedElementsAre(0, 1, 3, 4, 5));
}

TEST(Forwarder, ADegradedLinkDuplicatesCorruptsAndReorders) {
  const auto play = [](const std::string& fault) {
    auto network = std::make_unique<Network>(link_event("degrade", fault));
    network->run_for(2ms);
    for (int batch = 0; batch < 20; ++batch) network->send(0, 1, 5);
    network->run_for(20ms);
    return network;
  };
  EXPECT_EQ(play("duplicate = 1.0")->numbers().size(), 200);
  const std::vector<int> reordered = play("reorder = 0.2")->numbers();
  EXPECT_EQ(reordered.size(), 100);
  EXPECT_FALSE(std::is_sorted(reordered.begin(), reordered.end()));
  const auto corrupted = play("corrupt = 1.0");
  const std::vector<std::byte>& first = corrupted->deliveries.at(0).datagrams.at(0);
  EXPECT_EQ(std::count(first.begin(), first.end(), std::byte{0}), kFull - 1);
  EXPECT_GT(play("rate = \"80Mbit\"")->deliveries.back().due, 12ms);  // The queue fills.
}

TEST(Forwarder, DropsWhatIsOversizedOrHasNoRoute) {
  Network network;
  network.send(0, 1, 2, kFull + 1);
  network.send(0, 3, 1);
  network.send(0, 0, 1);
  network.send(0, 1'000'000, 1);
  network.part(1).from_worker({0, 1}, std::vector<std::byte>(10), 10, kOrigin);  // Not that switch's worker.
  network.run_for(1ms);
  EXPECT_THAT(network.deliveries, IsEmpty());
}

TEST(Forwarder, DropsBundlesThatAreCutShortOrFromAnotherRun) {
  Network source;
  source.send(0, 1, 1);
  source.run_for(1ms);
  std::vector<std::byte> bundle = source.bundles.at(0);

  Network network;
  for (size_t length = 0; length < bundle.size(); ++length)
    network.part(1).from_switch({bundle.data(), length}, kOrigin);
  network.part(0).from_switch(bundle, kOrigin);
  bundle.front() ^= std::byte{1};
  EXPECT_FALSE(network.part(1).from_switch(bundle, kOrigin));
  network.run_for(1ms);
  EXPECT_THAT(network.deliveries, IsEmpty());

  bundle.front() ^= std::byte{1};
  network.part(1).from_switch(bundle, kOrigin);
  network.run_for(1ms);
  EXPECT_EQ(network.deliveries.size(), 1);
}

}  // namespace
}  // namespace taketurns
