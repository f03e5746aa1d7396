#include "base/stream_plumbing.h"
#include "protocol/delivered_stream.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

using testing::IsEmpty;

class Restart : public DeliveredStream {};

TEST_F(Restart, ReceiverGetsAgainOnlyWhatItHadNotCommitted) {
  ReceiveStream& receiver = b.open_receiver({kDurable});
  sender = &a.open_sender(b, kDurable);
  send_all(*sender);
  bed.run_for(50ms);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
  receiver.commit(receiver.receive().value().end);
  ASSERT_TRUE(receiver.receive());
  bed.run_for(50ms);
  b.host.lose_power();
  b.restart();
  sink = &b.open_sink(kDurable);
  sender->finish();
  ASSERT_TRUE(finishes(*sender, *sink));
  EXPECT_EQ(sink->messages, std::vector(messages.begin() + 1, messages.end()));
}

TEST_F(Restart, WipedSenderSendsNothingTwice) {
  accept_new_peers();
  deliver_all(kDurable);
  wipe(a);
  sender = &a.open_sender(b, kDurable);
  send_all(*sender);
  sender->finish();
  ASSERT_TRUE(finishes(*sender, *sink));
  EXPECT_EQ(sink->messages, messages);
  EXPECT_EQ(a.transport->statistics().flows.at(0).sent, Bytes(0));
}

TEST_F(Restart, MessageHandedOverButNotCommittedBindsTheNextSender) {
  ReceiveStream& receiver = b.open_receiver({kDurable});
  a.open_sender(b, kDurable).send({messages[2]});
  bed.run_for(50ms);
  ASSERT_TRUE(receiver.receive());
  a.restart();
  sender = &a.open_sender(b, kDurable);
  sender->send(Payload::copy_of(random_bytes(messages[2].size(), 2)));
  bed.run_for(100ms);
  EXPECT_EQ(failure_of(*sender), ErrorCode::diverged);
  EXPECT_EQ(failure_of(receiver), ErrorCode::diverged);
}

TEST_F(Restart, WipedReceiverGetsNothingTwice) {
  deliver_all(kDurable);
  wipe(b);
  sink = &b.open_sink(kDurable);
  bed.run_for(1s);
  EXPECT_EQ(failure_of(*sender), ErrorCode::history_lost);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::history_lost);
  EXPECT_THAT(sink->messages, IsEmpty());
}

TEST_F(Restart, WipedSeekableReceiverIsRepaired) {
  deliver_all(kAccepting);
  wipe(b);
  sink = &b.open_sink(kSeekable);
  bed.run_for(1s);
  ASSERT_EQ(sender->seek_request(), Cursor{});
  sender->seek({});
  send_all(*sender);
  sender->finish();
  ASSERT_TRUE(finishes(*sender, *sink));
  EXPECT_EQ(sink->messages, messages);
}

TEST_F(Restart, RepairedMessagesAreAcknowledgedOnlyOnceCommittedAgain) {
  deliver_all(kAccepting);
  wipe(b);
  ReceiveStream& receiver = b.open_receiver({kSeekable});
  bed.run_for(1s);
  sender->seek({});
  send_all(*sender);
  bed.run_for(100ms);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
  const Cursor first = receiver.receive().value().end;
  receiver.commit(first);
  bed.run_for(100ms);
  EXPECT_EQ(sender->acknowledged(), first);
}

// Whichever packet is lost, and though each end opens the name again as soon as it has finished.
TEST(EphemeralStreams, FinishAtBothEndsOnceDelivered) {
  for (int trial = 0; trial < 60; ++trial) {
    const int lost = trial / 2;
    const bool sender_is_hasty = trial % 2 == 0;
    TwoMachines two;
    int count = 0;
    two.bed.filter = [&](const sim::Datagram&) { return count++ != lost; };
    std::unique_ptr<SendStream> sender = two.a.transport->open_sender(two.b.host.address(), "s", {});
    std::unique_ptr<ReceiveStream> receiver = two.b.transport->open_receiver("s", {});
    sender->finish();
    std::optional<StreamState> sent;
    std::optional<StreamState> received;
    two.bed.run_until([&] {
      if (const std::optional<Message> message = receiver->receive()) receiver->commit(message->end);
      if (!received && receiver->state() >= StreamState::finished) {
        received = receiver->state();
        receiver.reset();
        receiver = two.b.transport->open_receiver("s", {});
      }
      if (!sent && sender->acknowledged().ended && (sender_is_hasty || sender->state() >= StreamState::finished)) {
        sent = sender->status().error ? StreamState::failed : StreamState::finished;
        sender.reset();
        sender = two.a.transport->open_sender(two.b.host.address(), "s", {});
      }
      return sent && received;
    });
    EXPECT_EQ(sent, StreamState::finished) << lost;
    EXPECT_EQ(received, StreamState::finished) << lost;
  }
}

TEST_F(Restart, FinishedEndsFinishAgainOnlyIfTheyHearEachOther) {
  deliver_and_finish(kDurable);
  const StreamOptions hasty{.durable = true, .timeout = 500ms};
  const auto run_again = [&] {
    a.restart();
    b.restart();
    sender = &a.open_sender(b, hasty);
    sink = &b.open_sink(hasty);
    return finishes(*sender, *sink);
  };
  cut_both_ways();
  EXPECT_FALSE(run_again());
  for (const StreamStatus& status : {sender->status(), sink->stream->status()}) {
    EXPECT_EQ(status.error.value().code(), ErrorCode::peer_silent);
    EXPECT_THAT(status.error.value().what(), testing::HasSubstr("An earlier run had finished"));
  }
  bed.filter = nullptr;
  EXPECT_TRUE(run_again());
}

TEST_F(Restart, FinishedReceiverFailsIfItsNextSenderHasOtherBytes) {
  deliver_and_finish(kDurable);
  wipe(a);
  b.restart();
  sink = &b.open_sink({.durable = true, .accepts_new_peer = true});
  bed.run_for(10s);
  sender = &a.open_sender(b, kDurable);
  sender->send({messages[2]});
  sender->finish();
  bed.run_for(1s);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::diverged);
}

TEST_F(Restart, FinishedReceiverSavesAnEpochBeforeItNamesItUnlessItsDiskHangs) {
  accept_new_peers();
  deliver_all(kDurable);
  sender->finish();
  ASSERT_TRUE(finishes(*sender, *sink));
  wipe(a);
  b.host.disk().hang_until(bed.now() + 1h);
  sender = &a.open_sender(b, kDurable);
  send_all(*sender);
  sender->finish();
  bed.run_for(500ms);
  EXPECT_EQ(sender->state(), StreamState::opening);
  EXPECT_TRUE(finishes(*sender, *sink));
}

TEST_F(Restart, OfTheTimeoutPutsOffOnlyTheFailure) {
  deliver_all({.durable = true, .timeout = 2s});
  cut_both_ways();
  for (int step = 0; step < 50; ++step) {
    bed.run_for(100ms);
    StreamPlumbing::of(*sender).restart_timeout();
  }
  EXPECT_EQ(sender->state(), StreamState::stalled);
  EXPECT_NEAR(to_seconds(bed.run_until([&] { return failure_of(*sender) == ErrorCode::peer_silent; })), 2, 0.01);
}

TEST_F(Restart, FullDiskFailsOnlyItsOwnEnd) {
  deliver_all(kDurable);
  b.host.disk().set_full(true);
  sender->send({messages[0]});
  sender->finish();
  bed.run_for(1s);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::storage);
  EXPECT_EQ(sender->state(), StreamState::stalled);
  EXPECT_EQ(sender->acknowledged().messages, messages.size());
  b.host.disk().set_full(false);
  b.restart();
  EXPECT_TRUE(finishes(*sender, b.open_sink(kDurable)));
}

TEST_F(Restart, PausedSenderWakesFenced) {
  deliver_all(kDurable);
  const Cursor before = sender->acknowledged();
  sender->send({messages[0]});
  a.host.pause();
  SendStream& successor = clone(a).open_sender(b, kDurable);
  bed.run_for(100ms);
  a.host.resume();
  bed.run_for(1s);
  EXPECT_EQ(failure_of(*sender), ErrorCode::fenced);
  EXPECT_EQ(sender->acknowledged(), before);
  successor.finish();
  EXPECT_TRUE(finishes(successor, *sink));
  EXPECT_EQ(sink->messages, messages);
}

TEST_F(Restart, PausedReceiverWakesFenced) {
  ReceiveStream& zombie = b.open_receiver({kDurable});
  sender = &a.open_sender(b, kDurable);
  send_all(*sender);
  bed.run_for(50ms);
  const Cursor first = zombie.receive().value().end;
  b.host.pause();

  // The sender moves to the successor, and later back.
  Machine& successor = clone(b);
  successor.open_receiver({kDurable});
  a.restart();
  a.open_sender(successor, kDurable);
  bed.run_for(100ms);
  a.restart();
  sender = &a.open_sender(b, kDurable);
  send_all(*sender);
  zombie.commit(first);
  b.host.resume();
  bed.run_for(1s);
  EXPECT_EQ(failure_of(zombie), ErrorCode::fenced);
  EXPECT_EQ(zombie.acknowledged(), Cursor{});
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

TEST_F(Restart, OfTwoSendersThatOpenTogetherOneWins) {
  b.open_sink(kDurable);
  const SendStream& first = a.open_sender(b, kDurable);
  const SendStream& second = bed.add_machine().open_sender(b, kDurable);
  bed.run_for(2s);
  EXPECT_THAT((std::array{failure_of(first), failure_of(second)}),
              testing::UnorderedElementsAre(std::nullopt, ErrorCode::fenced));
}

TEST_F(Restart, LateWelcomeFromADeadResponderCostsLittle) {
  std::vector<std::vector<std::byte>> welcomes;
  sim::Datagram envelope;
  bed.filter = [&](const sim::Datagram& packet) {
    if (packet.bytes[0] != std::byte{kind::kWelcome}) return true;
    envelope = packet;
    welcomes.emplace_back(packet.bytes.begin(), packet.bytes.end());
    return false;
  };
  sender = &a.open_sender(b, kDurable);
  bed.run_for(100ms);
  b.restart();
  b.open_sink(kDurable);
  bed.run_for(200ms);
  ASSERT_NE(welcomes.front(), welcomes.back());
  bed.filter = nullptr;
  bed.inject(envelope, welcomes.front());
  EXPECT_LT(bed.run_until([&] { return sender->state() == StreamState::flowing; }), 250ms);
}

TEST_F(Restart, FreshDataDoesNotWaitForTheNextHello) {
  deliver_all(kDurable);
  for (Duration outage = 1s; outage < 1050ms; outage += 10ms) {
    b.host.kill();
    bed.run_for(outage);
    b.restart();
    sink = &b.open_sink(kDurable);
    sender->send({messages[0]});
    EXPECT_LT(bed.run_until([&] { return !sink->messages.empty(); }), 10ms) << to_string(outage);
    bed.run_for(100ms);
  }
}

}  // namespace
}  // namespace taketurns
