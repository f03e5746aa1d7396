// An endpoint with so many streams that the idle ones rest.
#include "protocol/two_machines.h"

namespace taketurns {
namespace {

class Resting : public testing::Test, protected TwoMachines {
 protected:
  static constexpr size_t kStreams = 10'000;

  Resting() {
    for (size_t index = 0; index < kStreams; ++index) {
      sinks_.push_back(&b.open_sink({}, std::to_string(index)));
      senders_.push_back(&a.open_sender(b, {}, std::to_string(index)));
    }
    bed.run_for(5s);
  }

  size_t count(StreamState state) const {
    return std::ranges::count(senders_, state, &Stream::state) +
           std::ranges::count(sinks_, state, [](const Sink* sink) { return sink->stream->state(); });
  }
  bool all_are(StreamState state) const { return count(state) == 2 * kStreams; }

  void expect_flowing_for(Duration time) {
    for (Duration passed{}; passed < time; passed += 50ms) {
      ASSERT_EQ(count(StreamState::flowing), 2 * kStreams) << to_string(passed);
      bed.run_for(50ms);
    }
  }

  std::vector<SendStream*> senders_;
  std::vector<Sink*> sinks_;
};

TEST_F(Resting, StreamsSendFewHeartbeatsAndKeepFlowing) {
  size_t bytes = 0;
  bed.filter = [&](const sim::Datagram& packet) { return bytes += packet.bytes.size(), true; };
  expect_flowing_for(10s);
  // A heartbeat and its reply take over 50 bytes, and a stream that does not rest would send 50 of them.
  EXPECT_LT(bytes / kStreams, 500);
}

TEST_F(Resting, StreamsKeepFlowingUnderLoss) {
  Random random(1);
  bed.filter = [&](const sim::Datagram&) { return random.next() % 20 != 0; };
  expect_flowing_for(20s);
}

TEST_F(Resting, StreamsShowACutInEitherDirectionAndItsRepair) {
  for (const auto& [forward, back] : {std::pair(true, true), {true, false}, {false, true}}) {
    SCOPED_TRACE(testing::Message() << forward << back);
    bed.filter = [&, forward = forward, back = back](const sim::Datagram& packet) {
      return !(packet.from == a.host.id() ? forward : back);
    };
    bed.run_for(1s);
    EXPECT_EQ(count(StreamState::stalled), 2 * kStreams);
    bed.run_for(6s);
    bed.filter = nullptr;
    bed.run_for(250ms);
    expect_flowing_for(8s);
  }
}

// Heartbeats that waited in a queue still say that the sender is deaf.
TEST_F(Resting, StreamsKeepFlowingIfHeartbeatsFromACutArriveAfterItsRepair) {
  std::vector<std::pair<sim::Datagram, std::vector<std::byte>>> late;
  const Time late_from = bed.now() + 600ms;
  bed.filter = [&](const sim::Datagram& packet) {
    if (packet.from != a.host.id()) return false;
    if (bed.now() >= late_from) late.emplace_back(packet, std::vector(packet.bytes.begin(), packet.bytes.end()));
    return bed.now() < late_from;
  };
  bed.run_for(1s);
  bed.filter = nullptr;
  bed.run_for(250ms);
  for (const auto& [packet, bytes] : late) bed.inject(packet, bytes);
  bed.run_for(250ms);
  expect_flowing_for(4s);
}

TEST_F(Resting, StreamsOfferThemselvesSparinglyToAReceiverThatHasYetToOpenThem) {
  std::vector<SendStream*> early;
  early.reserve(kStreams);
  while (early.size() < kStreams) early.push_back(&a.open_sender(b, {}, "early " + std::to_string(early.size())));
  bed.run_for(2s);
  size_t bytes = 0;
  bed.filter = [&](const sim::Datagram& packet) { return bytes += packet.bytes.size(), true; };
  bed.run_for(5s);
  // An Offer and its refusal take about 80 bytes, and five a second would come to 2,000.
  EXPECT_LT(bytes / kStreams, 1000);

  const Sink& sink = b.open_sink({}, "early 7");
  send_all(*early[7]);
  EXPECT_LT(bed.run_until([&] { return sink.messages == messages; }), 250ms);
  for (size_t index = 8; index < kStreams; ++index) b.open_sink({}, "early " + std::to_string(index));
  bed.run_for(1500ms);
  EXPECT_EQ(std::ranges::count(early, StreamState::flowing, &Stream::state), kStreams - 7);
}

TEST_F(Resting, StreamsAreFoundByLateReceiversWhoseTimeoutIsShorterThanTheRoundOfOffers) {
  for (size_t index = 0; index < kStreams; ++index) a.open_sender(b, {}, "early " + std::to_string(index));
  bed.run_for(2s);
  bed.filter = [](const sim::Datagram&) { return false; };  // The first requests are lost, and some Answers.
  std::vector<const Stream*> late;
  late.reserve(100);
  while (late.size() < 100)
    late.push_back(&*b.open_sink({.timeout = 500ms}, "early " + std::to_string(late.size())).stream);
  bed.run_for(50ms);
  bed.filter = nullptr;
  bed.run_for(2s);
  EXPECT_EQ(std::ranges::count(late, StreamState::flowing, &Stream::state), late.size());
}

TEST_F(Resting, StreamsFailAtTheirTimeout) {
  cut_both_ways();
  bed.run_for(29s);
  EXPECT_EQ(count(StreamState::failed), 0);
  bed.run_for(1100ms);
  EXPECT_TRUE(all_are(StreamState::failed));
}

TEST_F(Resting, StreamsOutliveAPauseOfEitherEnd) {
  for (Machine* machine : {&a, &b}) {
    machine->host.pause();
    bed.run_for(5s);
    machine->host.resume();
    bed.run_for(1s);
    expect_flowing_for(8s);
  }
}

TEST_F(Resting, AStreamWakesAtOnceToCarryMessages) {
  send_all(*senders_[7]);
  senders_[7]->finish();
  EXPECT_LT(bed.run_until([&] { return senders_[7]->state() == StreamState::finished; }), 20ms);
  EXPECT_EQ(sinks_[7]->messages, messages);
}

TEST_F(Resting, AStreamStallsWhenOnlyItsOtherEndGoes) {
  std::unique_ptr<SendStream> leaving_sender = a.transport->open_sender(b.host.address(), "x", {kDurable});
  std::unique_ptr<ReceiveStream> leaving_receiver = b.transport->open_receiver("y", {kDurable});
  const ReceiveStream& receiver = b.open_receiver({kDurable}, "x");
  const SendStream& sender = a.open_sender(b, kDurable, "y");
  bed.run_for(5s);
  ASSERT_EQ(receiver.state(), StreamState::flowing);
  ASSERT_EQ(sender.state(), StreamState::flowing);
  leaving_sender.reset();
  leaving_receiver.reset();
  bed.run_for(1s);
  EXPECT_EQ(receiver.state(), StreamState::stalled);
  EXPECT_EQ(sender.state(), StreamState::stalled);
  EXPECT_TRUE(all_are(StreamState::flowing));
}

TEST_F(Resting, AStreamLearnsOfAnAbortWhoseNoticeWasLost) {
  cut_both_ways();
  sinks_[7]->stream->abort("on purpose");
  bed.run_for(50ms);
  bed.filter = nullptr;
  EXPECT_LT(bed.run_until([&] { return senders_[7]->state() == StreamState::failed; }), 4s);
  EXPECT_EQ(failure_of(*senders_[7]), ErrorCode::aborted);
}

}  // namespace
}  // namespace taketurns
