#include "protocol/packet.h"
#include "protocol/two_machines.h"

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
