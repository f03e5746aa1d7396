#include "protocol/two_machines.h"
#include "stream/outbox.h"

namespace taketurns {
namespace {

using testing::HasSubstr;

class VisibleFailure : public testing::Test, protected TwoMachines {
 protected:
  void start_flowing(Duration timeout, size_t size = 0) {
    sink = &b.open_sink({.timeout = timeout});
    sender = &a.open_sender(b, {.timeout = timeout});
    sender->send(Payload::copy_of(std::vector<std::byte>(size)));
    bed.run_for(50ms);
    ASSERT_TRUE(both_are(StreamState::flowing));
  }
  bool both_are(StreamState state) const { return sender->state() == state && sink->stream->state() == state; }

  Sink* sink = nullptr;
  SendStream* sender = nullptr;
};

TEST_F(VisibleFailure, CutStallsWithinASecondAndFailsAtTheTimeout) {
  start_flowing(5s);
  cut_both_ways();
  bed.run_for(1s);
  EXPECT_TRUE(both_are(StreamState::stalled));
  bed.run_for(3700ms);
  EXPECT_TRUE(both_are(StreamState::stalled));
  bed.run_for(300ms);
  EXPECT_EQ(failure_of(*sender), ErrorCode::peer_silent);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::peer_silent);
  EXPECT_THAT(sender->status().error->what(), HasSubstr(to_string(b.host.address())));
  EXPECT_THAT(sink->stream->status().error->what(), HasSubstr(to_string(a.host.address())));
}

TEST_F(VisibleFailure, OneWayCutFailsBothEnds) {
  start_flowing(3s);
  bed.filter = [&](const sim::Datagram& packet) { return packet.from == a.host.id(); };
  bed.run_for(1s);
  EXPECT_TRUE(both_are(StreamState::stalled));
  bed.run_for(3s);
  EXPECT_TRUE(both_are(StreamState::failed));
}

TEST_F(VisibleFailure, PathThatCarriesOnlyHeartbeatsStallsAndFails) {
  start_flowing(5s);
  bed.filter = [](const sim::Datagram& packet) { return packet.bytes.size() < 200; };
  sender->send({messages[2]});
  bed.run_for(3s);
  EXPECT_TRUE(both_are(StreamState::stalled));
  bed.run_for(5s);
  ASSERT_TRUE(both_are(StreamState::failed));
  EXPECT_THAT(sender->status().error->what(), HasSubstr("none of the data"));
}

TEST_F(VisibleFailure, OneBlockedMessageShowsWithinASecond) {
  start_flowing(5s);
  bed.filter = [](const sim::Datagram& packet) { return packet.bytes.size() < 350; };
  sender->send(Payload::copy_of(random_bytes(400)));
  bed.run_for(1s);
  EXPECT_TRUE(both_are(StreamState::stalled));
}

TEST_F(VisibleFailure, CommitsOfBufferedMessagesDoNotHideACut) {
  ReceiveStream& receiver = b.open_receiver();
  sender = &a.open_sender(b);
  for (int i = 0; i < 10; ++i) sender->send({messages[0]});
  bed.run_for(50ms);
  bed.filter = [&](const sim::Datagram& packet) { return packet.from == b.host.id(); };
  for (int i = 0; i < 10; ++i, bed.run_for(100ms)) receiver.commit(receiver.receive().value().end);
  EXPECT_EQ(sender->state(), StreamState::stalled);
}

TEST_F(VisibleFailure, IdlingIsNoStall) {
  start_flowing(1s);
  EXPECT_EQ(bed.run_until([&] { return !both_are(StreamState::flowing); }, 30s), kForever);
}

TEST_F(VisibleFailure, HeartbeatsOfManyStreamsFitAShallowBuffer) {
  std::vector<SendStream*> senders;
  for (int index = 0; index < 2000; ++index) {
    b.open_sink({.timeout = 5s}, std::to_string(index));
    senders.push_back(&a.open_sender(b, {.timeout = 5s}, std::to_string(index)));
  }
  Time free_at = bed.now();
  bed.filter = [&](const sim::Datagram& packet) {
    if (packet.from != a.host.id()) return true;
    if (free_at > bed.now() + 5ms) return false;
    free_at = std::max(free_at, bed.now()) + Bytes(packet.bytes.size()) / Rate::bits_per_second(20e6);
    return true;
  };
  bed.run_for(4s);
  const auto flows = [](const SendStream* each) { return each->state() == StreamState::flowing; };
  EXPECT_EQ(bed.run_until([&] { return !std::ranges::all_of(senders, flows); }, 10s), kForever);
}

TEST_F(VisibleFailure, YieldingIsNoStall) {
  a.transport->declare_burst(Bytes(10'000'000'000));
  start_flowing(1s, 60'000'000);
  Machine& rival = bed.add_machine();
  const Sink& rival_sink = b.open_sink({}, "rival");
  SendStream& rival_sender = rival.open_sender(b, {}, "rival");
  const std::vector<std::byte> burst(2'000'000);
  const Bytes sent_before = a.transport->statistics().flows.at(0).sent;
  for (const Time end = bed.now() + 1200ms; bed.now() < end; bed.run_for(1ms)) {
    ASSERT_TRUE(both_are(StreamState::flowing));
    if (rival_sink.messages.size() < rival_sender.queued().messages) continue;
    rival.transport->declare_burst(Bytes(burst.size()));
    rival_sender.send({burst});
  }
  EXPECT_LT(a.transport->statistics().flows.at(0).sent - sent_before, Machine::kRate * 1200ms * 0.35)
      << "it did not yield";
}

TEST_F(VisibleFailure, OwnPauseIsNotBlamedOnThePeer) {
  start_flowing(2s);
  a.host.pause();
  b.host.pause();
  bed.run_for(60s);
  a.host.resume();
  b.host.resume();
  sender->finish();
  EXPECT_TRUE(finishes(*sender, *sink));
}

TEST_F(VisibleFailure, OwnPauseDoesNotCountThoughTheReceiverReportsItAsSilence) {
  ReceiveStream& receiver = b.open_receiver();
  sender = &a.open_sender(b, {.timeout = 2s});
  sender->send({messages[0]});
  bed.run_for(50ms);
  a.host.pause();
  bed.run_for(5s);
  receiver.commit(receiver.receive().value().end);
  bed.run_for(50ms);
  a.host.resume();
  EXPECT_EQ(bed.run_until([&] { return sender->state() != StreamState::flowing; }, 3s), kForever);
}

TEST_F(VisibleFailure, WaitingForATurnAfterLossesIsNoStall) {
  a.stated_rate = Rate::bits_per_second(2e6);
  a.restart();
  const std::vector<std::byte> shard(1'000'000);
  std::vector<SendStream*> senders;
  for (int index = 0; index < 500; ++index) {
    b.open_sink({.timeout = 2s}, std::to_string(index));
    senders.push_back(&a.open_sender(b, {.timeout = 2s}, std::to_string(index)));
  }
  bed.run_for(2s);
  Random random(1);
  bed.filter = [&](const sim::Datagram& packet) { return packet.bytes.size() < 1000 || !random.chance(0.3); };
  for (SendStream* each : senders) each->send({shard});
  const auto flows = [](const SendStream* each) { return each->state() == StreamState::flowing; };
  EXPECT_EQ(bed.run_until([&] { return !std::ranges::all_of(senders, flows); }, 30s), kForever);
}

TEST_F(VisibleFailure, AnotherStreamsSmallMessagesDoNotHideBlockedData) {
  b.open_sink({}, "small");
  SendStream& small = a.open_sender(b, {}, "small");
  start_flowing(3s);
  bed.filter = [](const sim::Datagram& packet) { return packet.bytes.size() < 350; };
  sender->send({messages[2]});
  const auto run_for = [&](Duration time) {
    for (const Time end = bed.now() + time; bed.now() < end; bed.run_for(10ms)) small.send({messages[3]});
  };
  run_for(1s);
  EXPECT_EQ(sender->state(), StreamState::stalled);
  run_for(2500ms);
  EXPECT_EQ(failure_of(*sender), ErrorCode::peer_silent);
  EXPECT_GT(small.acknowledged().messages, 0);
}

// Lost data is cut into packets anew, which leaves short pieces.
TEST(BlockedData, IsNotHiddenByItsOwnShortPieces) {
  const std::vector<std::byte> data(1 << 20);
  for (int phase = 0; phase < 20; ++phase) {
    TwoMachines pair;
    pair.a.mtu = Bytes(phase % 2 == 0 ? 9000 : 65'000);
    pair.a.restart();
    pair.b.open_sink({.timeout = 3s});
    SendStream& sender = pair.a.open_sender(pair.b, {.timeout = 3s});
    if (phase % 3 > 0) dynamic_cast<Outbox&>(sender).send_whole_lines();
    pair.bed.run_for(1s);
    for (int round = 0; round < 10; ++round) {
      for (const size_t size : {0, 1, 1 << 20, 4096, 65'537, 13}) sender.send({std::span(data).first(size)});
    }
    pair.bed.run_for(1700us * phase);
    pair.bed.filter = [](const sim::Datagram& packet) { return packet.bytes.size() < 500; };
    EXPECT_LT(pair.bed.run_until([&] { return sender.state() == StreamState::failed; }, 60s), 3500ms) << phase;
  }
}

// Each smaller MTU that is tried leaves another short piece, which arrives before the rest is found lost.
TEST(BlockedData, FailsOnTimeOnALongPath) {
  const std::vector<std::byte> data(1 << 20);
  for (int phase = 0; phase < 8; ++phase) {
    TwoMachines pair;
    for (const Machine* machine : {&pair.a, &pair.b}) pair.bed.add_switches_before(*machine, 1000);  // 50 ms each way.
    pair.a.mtu = Bytes(phase % 2 == 0 ? 9000 : 1500);
    pair.a.restart();
    pair.b.open_sink({.timeout = 10s});
    SendStream& sender = pair.a.open_sender(pair.b, {.timeout = 10s});
    if (phase % 4 > 1) dynamic_cast<Outbox&>(sender).send_whole_lines();
    pair.bed.run_for(3s);
    sender.send({std::span(data).first(phase < 4 ? data.size() : 3000)});
    if (phase < 4) pair.bed.run_for(170us * phase);
    pair.bed.filter = [](const sim::Datagram& packet) { return packet.bytes.size() < 500; };
    EXPECT_LT(pair.bed.run_until([&] { return sender.state() == StreamState::failed; }, 60s), 10'500ms) << phase;
  }
}

TEST(BlockedData, FlowsAgainOnceALongPathHasFoundItsSmallerMtu) {
  for (const size_t size : {1400, 3000, 100'000}) {
    TwoMachines pair;
    for (const Machine* machine : {&pair.a, &pair.b}) pair.bed.add_switches_before(*machine, 1000);
    pair.b.open_sink({.timeout = 10s});
    SendStream& sender = pair.a.open_sender(pair.b, {.timeout = 10s});
    pair.bed.run_for(3s);
    pair.bed.filter = [](const sim::Datagram& packet) { return packet.bytes.size() < 600; };
    sender.send(Payload::copy_of(std::vector<std::byte>(size)));
    pair.bed.run_for(30s);
    EXPECT_EQ(sender.acknowledged().messages, 1) << size;
    EXPECT_EQ(sender.state(), StreamState::flowing) << size;
  }
}

TEST(FrozenJob, OutlivesTheShortestTimeout) {
  for (Duration phase = 0ms; phase < 500ms; phase += 25ms) {
    TwoMachines pair;
    const Sink& sink = pair.b.open_sink({.timeout = 500ms});
    SendStream& sender = pair.a.open_sender(pair.b, {.timeout = 500ms});
    pair.bed.run_for(1s + phase);
    pair.a.host.pause();
    pair.b.host.pause();
    pair.bed.run_for(2s);
    pair.b.host.resume();
    pair.bed.run_for(20ms);
    pair.a.host.resume();
    sender.finish();
    EXPECT_TRUE(pair.finishes(sender, sink)) << to_string(phase);
  }
}

TEST_F(VisibleFailure, DeathIsNoEnd) {
  start_flowing(2s);
  a.host.kill();
  bed.run_for(3s);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::peer_silent);
  EXPECT_FALSE(sink->stream->committed().ended);
}

TEST_F(VisibleFailure, RestartFailsAnEphemeralStream) {
  start_flowing(30s);
  b.restart();
  b.open_sink();
  bed.run_for(1s);
  EXPECT_EQ(failure_of(*sender), ErrorCode::peer_restarted);
}

TEST_F(VisibleFailure, AbortWithDataInFlightReachesThePeer) {
  start_flowing(30s, 20'000'000);
  sender->abort("no longer wanted");
  bed.run_for(50ms);
  EXPECT_EQ(sender->queued().bytes - sender->acknowledged().bytes, 20'000'000);
  ASSERT_EQ(failure_of(*sink->stream), ErrorCode::aborted);
  EXPECT_THAT(sink->stream->status().error->what(), HasSubstr("no longer wanted"));
}

TEST(RepairedCut, CarriesDataWithin250Milliseconds) {
  for (const Policy policy : {Policy::taketurns, Policy::fair, Policy::mltcp}) {
    // After 10 s the responder has forgotten the session, so data waits for the next Hello.
    for (const Duration length : {30ms, 700ms, 3'333ms, 11'000ms, 11'125ms, 11'250ms, 11'375ms, 25'000ms}) {
      for (const std::optional<sim::HostId> cut_toward : {std::optional(0U), std::optional(1U), {}}) {
        TwoMachines pair;
        pair.a.policy = policy;
        pair.a.restart();
        const Sink& sink = pair.b.open_sink(kDurable);
        SendStream& sender = pair.a.open_sender(pair.b, kDurable);
        const std::vector<std::byte> message(100'000);
        for (int i = 0; i < 200; ++i) sender.send({message});
        pair.bed.run_for(20ms);
        pair.bed.filter = [&](const sim::Datagram& packet) { return packet.to != cut_toward.value_or(packet.to); };
        pair.bed.run_for(length);
        pair.bed.filter = nullptr;
        const uint64_t goal = sink.messages.size() + 1;
        EXPECT_LE(pair.bed.run_until([&] { return sender.acknowledged().messages >= goal; }), 250ms)
            << to_string(policy) << " after a cut of " << to_string(length);
      }
    }
  }
}

TEST_F(VisibleFailure, SlowReceiverHoldsTheSenderBack) {
  ReceiverOptions options;
  options.window = Bytes(300'000);
  ReceiveStream& receiver = b.open_receiver(options);
  sender = &a.open_sender(b);
  const std::vector<std::byte> message(100'000);
  for (int i = 0; i < 100; ++i) sender->send({message});
  for (int taken = 0; taken < 3; ++taken) {
    bed.run_for(2s);
    const FlowStatistics flow = a.transport->statistics().flows.at(0);
    EXPECT_EQ(flow.sent - flow.retransmitted, options.window + Bytes(taken * message.size()));
    EXPECT_EQ(flow.activity, FlowActivity::receiver_limited);
    EXPECT_EQ(sender->state(), StreamState::flowing);
    ASSERT_TRUE(receiver.receive());
  }
}

TEST_F(VisibleFailure, MessageBeyondTheLimitFailsBothEnds) {
  ReceiverOptions options;
  options.max_message = Bytes(8999);
  const ReceiveStream& receiver = b.open_receiver(options);
  sender = &a.open_sender(b);
  send_all(*sender);
  bed.run_for(50ms);
  EXPECT_EQ(failure_of(receiver), ErrorCode::message_too_large);
  EXPECT_EQ(failure_of(*sender), ErrorCode::message_too_large);
}

}  // namespace
}  // namespace taketurns
