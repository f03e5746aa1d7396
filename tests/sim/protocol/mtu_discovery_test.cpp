#include "protocol/two_machines.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

constexpr size_t kHeaders = 28;

class MtuDiscoveryTest : public testing::Test, protected TwoMachines {
 protected:
  MtuDiscoveryTest() {
    a.mtu = Bytes(9000);
    a.restart();
    bed.filter = [this](const sim::Datagram& packet) {
      if (!passes_(packet)) return false;
      if (kind::is_data(static_cast<uint8_t>(packet.bytes[0])))
        largest_ = std::max(largest_, packet.bytes.size() + kHeaders);
      return true;
    };
    sink_ = &b.open_sink();
    bulk_ = &a.open_sender(b);
  }

  void swallow_above(size_t mtu) {
    passes_ = [mtu](const sim::Datagram& packet) { return packet.bytes.size() + kHeaders <= mtu; };
  }

  /// Sends 2 MB, which takes 17 ms on a sound path. Returns how long it took.
  Duration send_burst() {
    largest_ = 0;
    sink_->messages.clear();
    bulk_->send({burst_});
    const Duration time = bed.run_until([&] {
      each_millisecond_();
      return !sink_->messages.empty();
    });
    EXPECT_TRUE(time == kForever || sink_->messages.front() == burst_);
    return time;
  }
  void send_for(Duration time, Duration pause = {}) {
    for (const Time end = bed.now() + time; bed.now() < end; bed.run_for(pause)) ASSERT_NE(send_burst(), kForever);
  }

  const std::vector<std::byte> burst_ = random_bytes(2'000'000);
  std::function<bool(const sim::Datagram&)> passes_ = [](const sim::Datagram&) { return true; };
  std::function<void()> each_millisecond_ = [] {};
  size_t largest_ = 0;  // Of the last burst's data that got through.
  Sink* sink_ = nullptr;
  SendStream* bulk_ = nullptr;
};

TEST_F(MtuDiscoveryTest, FollowsAPathThatShrinksInSilence) {
  send_burst();
  for (const size_t mtu : {8950, 4000, 1500, 1450, 1280, 900, 576}) {
    swallow_above(mtu);
    EXPECT_LT(send_burst(), 500ms) << mtu;
    send_for(200ms);
    EXPECT_GE(largest_, mtu * 0.99);
    EXPECT_LT(send_burst(), 25ms) << mtu;
  }
}

TEST_F(MtuDiscoveryTest, IsNotMisledBySmallerMessagesThatPass) {
  const std::vector<std::byte> small = random_bytes(4096);
  b.open_sink({}, "small");
  const std::unique_ptr<SendStream> urgent = a.transport->open_sender(b.host.address(), "small", {.urgent = true});
  each_millisecond_ = [&] { urgent->send({small}); };
  swallow_above(8950);
  EXPECT_LT(send_burst(), 500ms);
}

TEST_F(MtuDiscoveryTest, ReturnsToTheFullSize) {
  swallow_above(1500);
  send_for(200ms);
  EXPECT_EQ(largest_, 1500);
  swallow_above(9000);
  send_for(3s, 300ms);
  EXPECT_EQ(largest_, 9000);
}

TEST_F(MtuDiscoveryTest, FitsOneNarrowPathAmongMany) {
  passes_ = [](const sim::Datagram& packet) {
    return packet.from_port % 4 != 1 || packet.bytes.size() + kHeaders <= 1500;
  };
  send_for(3s);
  const Bytes before = a.transport->statistics().flows.at(0).retransmitted;
  send_for(500ms);
  EXPECT_EQ(a.transport->statistics().flows.at(0).retransmitted, before);
}

TEST_F(MtuDiscoveryTest, OutlastsLossAndOutages) {
  Random random(1);
  passes_ = [&](const sim::Datagram&) { return !random.chance(0.05) && bed.now().time_since_epoch() % 1s < 700ms; };
  for (int burst = 0; burst < 30; ++burst) {
    ASSERT_NE(send_burst(), kForever);
    EXPECT_EQ(largest_, 9000);
  }
}

/// The parameter is the MTU.
class GsoTest : public testing::TestWithParam<int>, protected TwoMachines {};
INSTANTIATE_TEST_SUITE_P(, GsoTest, testing::Values(1500, 576));

TEST_P(GsoTest, StopsIfOnlyLongBatchesVanish) {
  a.mtu = Bytes(GetParam());
  a.restart();
  constexpr size_t kLongestThatPasses = 3;
  bed.add_switches_before(b, 40);  // Batches grow with the round trip.
  std::map<uint64_t, std::vector<std::pair<sim::Datagram, std::vector<std::byte>>>> batches;
  bed.filter = [&](const sim::Datagram& packet) {
    if (packet.from != a.host.id()) return true;
    batches[a.host.batches_sent()].emplace_back(packet, std::vector(packet.bytes.begin(), packet.bytes.end()));
    return false;
  };
  const std::vector<std::byte> burst = random_bytes(2'000'000);
  const Sink& sink = b.open_sink();
  SendStream& sender = a.open_sender(b);
  // Returns how much has been sent again, after one more burst.
  const auto send_burst = [&] {
    sender.send({burst});
    for (const Time end = bed.now() + 500ms; bed.now() < end; bed.run_for(20us)) {
      for (const auto& [number, batch] : std::exchange(batches, {})) {
        if (batch.size() > kLongestThatPasses) continue;
        for (const auto& [packet, bytes] : batch) bed.inject(packet, bytes);
      }
    }
    return a.transport->statistics().flows.at(0).retransmitted;
  };
  send_burst();
  const Bytes at_first = send_burst();
  EXPECT_GT(at_first, Bytes());
  for (int count = 0; count < 6; ++count) EXPECT_EQ(send_burst(), at_first);
  EXPECT_EQ(sink.messages.size(), 8);
}

}  // namespace
}  // namespace taketurns
