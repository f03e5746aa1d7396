#include "protocol/two_machines.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

class Loss : public testing::TestWithParam<bool> {
 protected:
  /// Plays a whole stream, and returns how many packets were sent.
  static int play_dropping(const std::function<bool(int)>& is_dropped) {
    TwoMachines pair;
    int sent = 0;
    pair.bed.filter = [&](const sim::Datagram&) { return !is_dropped(sent++); };
    Sink& sink = pair.b.open_sink({.durable = GetParam()});
    SendStream& sender = pair.a.open_sender(pair.b, {.durable = GetParam()});
    pair.send_all(sender);
    sender.finish();
    EXPECT_TRUE(pair.finishes(sender, sink));
    EXPECT_LT(pair.bed.now(), Time(500ms));
    EXPECT_EQ(sink.messages, pair.messages);
    EXPECT_EQ(sender.acknowledged(), sink.stream->acknowledged());
    pair.bed.filter = nullptr;
    return sent;
  }
};

TEST_P(Loss, OfAnyOneOrTwoPacketsIsMadeUpFor) {
  const int packets = play_dropping([](int) { return false; });
  ASSERT_GT(packets, 15);
  for (int first = 0; first < packets; ++first) {
    for (int second = first; second < packets + 2; ++second) {
      SCOPED_TRACE(testing::Message() << "packets " << first << " and " << second);
      play_dropping([&](int number) { return number == first || number == second; });
    }
  }
}

TEST_P(Loss, OfAllLargePacketsIsMadeUpFor) {
  TwoMachines pair;
  pair.bed.filter = [&](const sim::Datagram& packet) { return packet.bytes.size() <= 600; };
  Sink& sink = pair.b.open_sink({.durable = GetParam()});
  SendStream& sender = pair.a.open_sender(pair.b, {.durable = GetParam()});
  pair.send_all(sender);
  sender.finish();
  EXPECT_TRUE(pair.finishes(sender, sink));
  EXPECT_EQ(sink.messages, pair.messages);
}

INSTANTIATE_TEST_SUITE_P(EphemeralAndDurable, Loss, testing::Bool());

// The little that gets through such a path looks like the rate of a very slow policer.
TEST(CrippledPath, CarriesItsRateSoonAfterTheRepair) {
  const std::vector<std::byte> burst = random_bytes(8'000'000);
  for (int seed = 0; seed < 150; ++seed) {
    TwoMachines pair;
    Random random(seed);
    const Sink& sink = pair.b.open_sink({.timeout = 10min});
    SendStream& sender = pair.a.open_sender(pair.b, {.timeout = 10min});
    size_t sent = 0;
    for (int fault = 0; fault < 6; ++fault) {
      const double loss = std::array{0.0, 0.3, 0.6, 1.0, 1.0}[random.next() % 5];
      const size_t spared = random.chance(0.5) ? 700 : 0;
      pair.bed.filter = [&, loss, spared](const sim::Datagram& packet) {
        return packet.bytes.size() <= spared || !random.chance(loss);
      };
      for (const Time end = pair.bed.now() + random.up_to(4s); pair.bed.now() < end; pair.bed.run_for(50ms)) {
        sender.send({ByteSpan(burst).first(random.next() % 3000)});
        ++sent;
      }
    }
    pair.bed.filter = nullptr;
    sender.send({burst});
    EXPECT_LT(pair.bed.run_until([&] { return sink.messages.size() > sent; }), 3s) << seed;
  }
}

// Each lost packet draws a probe, which is small enough to pass and takes what the bucket has gained since the last.
TEST(SlowPolicer, IsNotUsedUpByProbes) {
  for (const Rate rate : {Rate::bits_per_second(0.5e6), Rate::bits_per_second(1e6), Rate::bits_per_second(2e6)}) {
    const std::vector<std::byte> burst = random_bytes((rate * 1s).count());
    TwoMachines pair;
    pair.bed.filter = [&, bits = 0.0, last = pair.bed.now()](const sim::Datagram& packet) mutable {
      if (packet.to != pair.b.host.id()) return true;
      const Duration passed = pair.bed.now() - std::exchange(last, pair.bed.now());
      bits = std::min(80e3, bits + 8 * rate.bytes_per_second() * to_seconds(passed));
      const double cost = 8.0 * static_cast<double>(packet.bytes.size() + 28);
      if (bits < cost) return false;
      bits -= cost;
      return true;
    };
    const Sink& sink = pair.b.open_sink();
    pair.a.open_sender(pair.b).send({burst});
    pair.bed.run_for(20s);
    EXPECT_EQ(sink.messages.size(), 1) << rate.bytes_per_second();
  }
}

class LimitOnPackets : public testing::TestWithParam<int> {};

TEST_P(LimitOnPackets, IsNotUsedUpByProbes) {
  const int per_second = GetParam();
  const std::vector<std::byte> burst = random_bytes(2 * per_second * 1400);
  TwoMachines pair;
  int data = 0;
  int others = 0;
  pair.bed.filter = [&, tokens = per_second / 10.0, last = pair.bed.now()](const sim::Datagram& packet) mutable {
    if (packet.to != pair.b.host.id()) return true;
    const Duration passed = pair.bed.now() - std::exchange(last, pair.bed.now());
    tokens = std::min(per_second / 10.0, tokens + per_second * to_seconds(passed));
    if (tokens < 1) return false;
    --tokens;
    ++(kind::is_data(static_cast<uint8_t>(packet.bytes[0])) ? data : others);
    return true;
  };
  const Sink& sink = pair.b.open_sink();
  SendStream& sender = pair.a.open_sender(pair.b);
  Duration longest{};
  for (size_t sent = 0; sent < 5 && longest < 3s; ++sent) {
    sender.send({burst});
    longest = std::max(longest, pair.bed.run_until([&] { return sink.messages.size() > sent; }));
    pair.bed.run_for(100ms);
  }
  EXPECT_LT(longest, 3s) << others << " other packets passed beside " << data;
}

INSTANTIATE_TEST_SUITE_P(PerSecond, LimitOnPackets, testing::Values(200, 300, 500, 700, 1000, 3000));

TEST(SlowPolicer, IsNotSuspectedAfterACut) {
  const auto time_to_cross_a_narrow_route = [](Duration cut) {
    TwoMachines pair;
    const std::vector<std::byte> burst = random_bytes(50'000);
    const Sink& sink = pair.b.open_sink();
    SendStream& sender = pair.a.open_sender(pair.b);
    sender.send({burst});
    pair.bed.run_for(100ms);
    pair.cut_both_ways();
    sender.send({burst});
    pair.bed.run_for(cut);
    pair.bed.filter = [](const sim::Datagram& packet) { return packet.bytes.size() <= 1172; };
    return pair.bed.run_until([&] { return sink.messages.size() == 2; });
  };
  // The repair is seen within one interval between probes, which is 50 ms.
  EXPECT_LT(time_to_cross_a_narrow_route(3s), time_to_cross_a_narrow_route(0s) + 100ms);
}

// An idle initiator sends base-RTT probes, and does not repeat one that is lost.
TEST(IdleLoss, DoesNotPutOffTheRepairOfALaterOne) {
  for (int lost = 0; lost < 30; ++lost) {
    TwoMachines pair;
    const Sink& sink = pair.b.open_sink();
    SendStream& sender = pair.a.open_sender(pair.b);
    pair.bed.run_for(5ms);
    int sent = 0;
    bool drops_data = true;
    pair.bed.filter = [&](const sim::Datagram& packet) {
      const auto packet_kind = static_cast<uint8_t>(packet.bytes[0]);
      if (kind::is_data(packet_kind)) return !std::exchange(drops_data, false);
      return packet_kind != kind::kRequest || sent++ != lost;
    };
    pair.bed.run_until([&] { return sent > lost; });
    pair.bed.run_for(40ms);
    sender.send({pair.messages[0]});
    EXPECT_LT(pair.bed.run_until([&] { return !sink.messages.empty(); }), 5ms) << "request " << lost;
    pair.bed.filter = nullptr;
  }
}

}  // namespace
}  // namespace taketurns
