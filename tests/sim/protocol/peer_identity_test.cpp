// Whoever answers at an address with the job's key need not be the peer that a stream is meant for.
#include "durable/lease.h"
#include "protocol/named_peer.h"
#include "protocol/no_network.h"
#include "support/known_fault.h"
#include "wire/handshake.h"
#include "wire/session_keys.h"

namespace taketurns {
namespace {

class PeerIdentity : public testing::Test, protected NamedPeer {};

TEST_F(PeerIdentity, ANewSessionWaitsForTheNameEvenIfItsServerIsSlow) {
  SendStream& sender = attach();
  addresses_ = {c_.host.address()};
  lookup_time_ = 2s;
  b.restart();
  const Sink& wrong = b.open_sink(kDurable);
  EXPECT_NE(time_to_deliver(sender, c_.open_sink(kDurable)), kForever);
  EXPECT_THAT(wrong.messages, testing::IsEmpty());
}

TEST_F(PeerIdentity, ANameThatIsGoneDoesNotLeadToItsOldAddress) {
  SendStream& sender = attach();
  addresses_ = {};
  b.restart();
  EXPECT_EQ(time_to_deliver(sender, b.open_sink(kDurable)), kForever);
  addresses_ = {c_.host.address()};
  EXPECT_LT(time_to_deliver(sender, c_.open_sink(kDurable)), kSuccessorsWait + 1s);
}

TEST_F(PeerIdentity, AStreamResumesThroughAnOutageOfTheNameServer) {
  SendStream& sender = attach();
  lookup_time_ = 1h;
  b.restart();
  EXPECT_NE(time_to_deliver(sender, b.open_sink(kDurable)), kForever);
}

const StreamOptions kNamed{.durable = true, .receiver_name = "worker"};
const StreamOptions kNextAttempt{.durable = true, .attempt = 1, .receiver_name = "worker"};

TEST_F(PeerIdentity, ANamedReceiverOnAnEmptyDiskIsServedThroughAnOutageOfTheNameServer) {
  SendStream& sender = attach(kNamed);
  lookup_time_ = 1h;
  b.host.kill();
  b.host.disk().replace({});
  b.restart();
  EXPECT_NE(time_to_deliver(sender, b.open_sink(kNextAttempt)), kForever);
}

TEST_F(PeerIdentity, AnEmptyWorkerAtTheOldAddressOfAStaleNameIsRefused) {
  SendStream& sender = attach(kDurable);
  b.host.kill();
  b.host.disk().replace({});
  b.restart();
  EXPECT_EQ(time_to_deliver(sender, b.open_sink(kDurable)), kForever);
  EXPECT_EQ(failure_of(sender), ErrorCode::fenced);
}

TEST_F(PeerIdentity, AStandbyThatTheNameListsTakesOverByItsAttempt) {
  addresses_.push_back(c_.host.address());
  SendStream& sender = attach(kNamed);
  b.host.kill();
  EXPECT_LT(time_to_deliver(sender, c_.open_sink(kNextAttempt)), kSuccessorsWait + 2s);
}

TEST_F(PeerIdentity, AStandbyWithoutAnAttemptIsRefusedAndOnlyTheTimeoutFailsTheSender) {
  addresses_.push_back(c_.host.address());
  const Sink& sink = b.open_sink(kSeekable);
  const Sink& standby = c_.open_sink({.durable = true, .timeout = kForever, .seekable = true});
  SendStream& sender = open_by_name(kSeekable);
  ASSERT_NE(time_to_deliver(sender, sink), kForever);
  bed.run_for(100ms);
  b.host.pause();
  bed.run_for(5s);
  b.host.resume();
  EXPECT_LT(time_to_deliver(sender, sink), 3s);
  b.host.kill();
  EXPECT_EQ(time_to_deliver(sender, standby, 31s), kForever);
  ASSERT_EQ(failure_of(sender), ErrorCode::fenced);
  EXPECT_THAT(sender.status().error->what(), testing::HasSubstr("`attempt`"));
}

enum class Away : uint8_t { both_frozen, sender_frozen, both_cut_off };

class AbsentPair : public PeerIdentity, public testing::WithParamInterface<std::tuple<Away, Duration>> {
 protected:
  /// The name server gives `addresses` only once the ends are back.
  bool delivers_after_an_absence(const std::vector<Address>& addresses) {
    const auto [away, time] = GetParam();
    const Sink& sink = b.open_sink(kDurable);
    SendStream& sender = open_by_name(kDurable);
    bed.run_for(110ms);
    away == Away::both_cut_off ? cut_both_ways() : a.host.pause();
    if (away == Away::both_frozen) b.host.pause();
    bed.run_for(time);
    addresses_ = addresses;
    lookup_time_ = 20ms;
    bed.filter = nullptr;
    for (Machine* machine : {&a, &b}) machine->host.resume();
    return time_to_deliver(sender, sink) != kForever;
  }
};

INSTANTIATE_TEST_SUITE_P(, AbsentPair,
                         testing::Combine(testing::Values(Away::both_frozen, Away::sender_frozen, Away::both_cut_off),
                                          testing::Values(kSuccessorsWait, Duration(20s))));

TEST_P(AbsentPair, GoesOnIfTheNameStillLeadsThere) { EXPECT_TRUE(delivers_after_an_absence({b.host.address()})); }

TEST_P(AbsentPair, DeliversNothingOnceTheNameHasMoved) { EXPECT_FALSE(delivers_after_an_absence({c_.host.address()})); }

TEST_P(AbsentPair, GoesOnIfTheNameIsGone) { EXPECT_TRUE(delivers_after_an_absence({})); }

TEST_P(AbsentPair, GoesOnBesideAnIdleStandby) {
  const Sink& log_sink = b.open_sink({}, "log");
  SendStream& log = open_by_name({}, "log");
  EXPECT_TRUE(delivers_after_an_absence({b.host.address(), c_.host.address()}));
  EXPECT_LT(time_to_deliver(log, log_sink), 100ms);
}

TEST_F(PeerIdentity, ALookupDuringAOneWayCutSettlesNoDoubt) {
  ReceiveStream& receiver = b.open_receiver({kDurable});
  SendStream& sender = open_by_name(kDurable);
  sender.send({messages[0]});
  bed.run_for(100ms);
  const Cursor end = receiver.receive().value().end;
  bed.filter = [this](const sim::Datagram& packet) { return packet.from != a.host.id(); };
  addresses_ = {};
  bed.run_for(3500ms);
  receiver.commit(end);
  bed.run_for(1500ms);
  addresses_ = {c_.host.address()};
  bed.filter = nullptr;
  sender.send({messages[1]});
  EXPECT_EQ(bed.run_until([&] { return receiver.has_message(); }), kForever);
}

TEST_F(PeerIdentity, AWokenSenderWaitsASecondForTheNameAndHeedsALaterAnswer) {
  const Sink& sink = b.open_sink(kDurable);
  SendStream& sender = open_by_name(kDurable);
  bed.run_for(110ms);
  for (Machine* machine : {&a, &b}) machine->host.pause();
  bed.run_for(4s);
  addresses_ = {c_.host.address()};
  lookup_time_ = 2s;
  for (Machine* machine : {&a, &b}) machine->host.resume();
  EXPECT_THAT(time_to_deliver(sender, sink), testing::AllOf(testing::Ge(1s), testing::Lt(1300ms)));
  bed.run_for(2s);
  EXPECT_EQ(time_to_deliver(sender, sink), kForever);
}

// The name does not tell a standby that has taken over from one that waits.
TEST_F(PeerIdentity, OpenBugAnAbsentPairGoesOnIfTheNameListsItsReceiverBesideTheSuccessor) {
  const auto at_attempt = [](uint32_t count) {
    return StreamOptions{.durable = true, .attempt = count, .peer_attempt = count, .receiver_name = "worker"};
  };
  a.no_rivals = b.no_rivals = c_.no_rivals = false;
  const Sink& sink = b.open_sink(at_attempt(0));
  SendStream& sender = open_by_name(at_attempt(0));
  EXPECT_NE(time_to_deliver(sender, sink), kForever);
  for (Machine* machine : {&a, &b}) machine->host.pause();
  addresses_.push_back(c_.host.address());
  c_.open_sink(at_attempt(1));
  bed.run_for(4s);
  for (Machine* machine : {&a, &b}) machine->host.resume();
  expect_known_fault(time_to_deliver(sender, sink) != kForever, "the replaced pair delivers");
}

TEST_F(PeerIdentity, APauseGivesNoStreamToAStandbyThatWaits) {
  const Sink& sink = b.open_sink(kDurable);
  const Sink& later = b.open_sink({}, "later");
  SendStream& sender = open_by_name(kDurable);
  EXPECT_NE(time_to_deliver(sender, sink), kForever);
  addresses_.push_back(c_.host.address());
  c_.open_sink(kDurable);
  c_.open_sink({}, "later");
  a.host.pause();
  bed.run_for(4s);
  a.host.resume();
  bed.run_for(300ms);
  EXPECT_NE(time_to_deliver(open_by_name({}, "later"), later), kForever);
  EXPECT_NE(time_to_deliver(sender, sink), kForever);
}

TEST_P(AbsentPair, GoesOnBesideADeadStandby) {
  c_.host.kill();
  EXPECT_TRUE(delivers_after_an_absence({c_.host.address(), b.host.address()}));
}

TEST_F(PeerIdentity, AStandbyDelaysNoDataAfterALongCut) {
  addresses_.push_back(c_.host.address());
  const Sink& sink = b.open_sink(kDurable);
  SendStream& sender = open_by_name(kDurable);
  ASSERT_NE(time_to_deliver(sender, sink), kForever);
  cut_both_ways();
  bed.run_for(kLease + 1s);
  bed.filter = nullptr;
  EXPECT_LT(time_to_deliver(sender, sink), 250ms);
}

TEST_F(PeerIdentity, OpenBugASuccessorHearsNobodyWhileItsPredecessorAnswers) {
  SendStream& sender = attach();
  b.host.pause();
  bed.run_for(1s);
  addresses_ = {c_.host.address()};
  bed.run_for(100ms);
  b.host.resume();
  const Sink& successor = c_.open_sink(kDurable);
  bed.run_for(40s);
  EXPECT_EQ(failure_of(sender), std::nullopt);
  expect_known_fault(failure_of(*successor.stream) == ErrorCode::peer_silent, "the successor was never served");
}

TEST_F(PeerIdentity, AFolderOfAttemptsLeadsToASuccessorWhileItsPredecessorAnswers) {
  const StreamOptions options{.durable = true, .attempts_folder = "/shared", .receiver_name = "worker"};
  const Sink& predecessor = b.open_sink(options);
  SendStream& sender = open_by_name(options);
  ASSERT_NE(time_to_deliver(sender, predecessor), kForever);
  bed.run_for(1s);
  c_.host.kill();
  c_.host.disk().replace(sim::SimulatedDisk::Files(b.host.disk().files()));
  c_.restart();
  addresses_ = {c_.host.address()};
  const Sink& successor = c_.open_sink(options);
  EXPECT_NE(time_to_deliver(sender, successor, 20s), kForever) << sender.status().stall_cause;
  EXPECT_EQ(failure_of(*predecessor.stream), ErrorCode::fenced);
}

class MovedWorker : public PeerIdentity {
 protected:
  /// The worker on `c_` has waited there in vain for a sender. It now restarts with its state on `machine`.
  const Sink& move_to(Machine& machine, const StreamOptions& options = kDurable) {
    c_.open_sink(options);
    bed.run_for(1s);
    c_.host.kill();
    b.host.kill();
    machine.host.kill();
    machine.host.disk().replace(sim::SimulatedDisk::Files(c_.host.disk().files()));
    machine.restart();
    return machine.open_sink(options);
  }
};

TEST_F(MovedWorker, IsRefusedAtTheOldAddressOfAStaleNameWhateverItsAttempt) {
  SendStream& sender = attach(kNamed);
  const StreamOptions another{.durable = true, .attempt = 1, .receiver_name = "another"};
  EXPECT_EQ(time_to_deliver(sender, move_to(b, another), 31s), kForever);
  ASSERT_EQ(failure_of(sender), ErrorCode::peer_silent);
  EXPECT_THAT(sender.status().error->what(), testing::HasSubstr("`receiver_name`"));
  senders_.clear();
  b.restart();
  EXPECT_EQ(time_to_deliver(open_by_name(kNamed), b.open_sink(another)), kForever);
}

TEST_F(MovedWorker, IsRefusedThereWithoutANameToo) {
  SendStream& sender = attach(kDurable);
  const StreamOptions later{.durable = true, .attempt = 1};
  EXPECT_EQ(time_to_deliver(sender, move_to(b, later), 31s), kForever);
  EXPECT_EQ(failure_of(sender), ErrorCode::fenced);
  senders_.clear();
  b.restart();
  EXPECT_EQ(time_to_deliver(open_by_name(kDurable), b.open_sink(later)), kForever);
}

TEST_F(MovedWorker, KeepsASenderThatHadFinishedFromFinishingAlone) {
  attach(kDurable).finish();
  bed.run_for(1s);
  senders_.clear();
  move_to(b);
  const SendStream& sender = open_by_name(kDurable);
  bed.run_for(31s);
  EXPECT_EQ(failure_of(sender), ErrorCode::fenced);
  EXPECT_TRUE(sender.peer_details().peer_heard);
}

TEST_F(MovedWorker, IsServedWhereTheNameHasMovedTo) {
  SendStream& sender = attach();
  Machine& elsewhere = bed.add_machine();
  addresses_ = {elsewhere.host.address()};
  EXPECT_LT(time_to_deliver(sender, move_to(elsewhere)), kSuccessorsWait + 2s);
}

TEST_F(PeerIdentity, AWorkerOnAnEmptyDiskIsServedThoughItHasRestartedSince) {
  SendStream& sender = attach();
  cut_both_ways();
  b.host.kill();
  b.host.disk().replace({});
  b.restart();
  b.open_sink(kDurable);
  bed.run_for(1s);
  b.restart();
  bed.filter = nullptr;
  EXPECT_LT(time_to_deliver(sender, b.open_sink(kDurable)), 1s);
}

TEST_F(PeerIdentity, AnUnansweredStreamFollowsTheName) {
  SendStream& sender = attach();
  b.restart();
  bed.run_for(3s);
  addresses_ = {c_.host.address()};
  EXPECT_LT(time_to_deliver(sender, c_.open_sink(kDurable)), kSuccessorsWait + 1200ms);
}

TEST_F(PeerIdentity, ALaterStreamOfTheFlowFollowsTheName) {
  attach();
  addresses_ = {c_.host.address()};
  const Sink& wrong = b.open_sink({}, "later");
  EXPECT_LT(time_to_deliver(open_by_name({}, "later"), c_.open_sink({}, "later")), 100ms);
  EXPECT_THAT(wrong.messages, testing::IsEmpty());
}

TEST_F(PeerIdentity, ANamesOtherAddressesAreTriedOnlyWhileNoStreamIsAnswered) {
  addresses_ = {b.host.address(), c_.host.address()};
  const Sink& sink = c_.open_sink();
  SendStream& sender = open_by_name({});
  EXPECT_LT(time_to_deliver(sender, sink), 1500ms);
  open_by_name({}, "absent");
  bed.run_for(5s);
  EXPECT_LT(time_to_deliver(sender, sink), 10ms);
}

TEST_F(PeerIdentity, ASlowNameServerDoesNotKeepAFlowMovingBetweenEndpoints) {
  addresses_ = {c_.host.address(), b.host.address()};
  lookup_time_ = 1500ms;
  EXPECT_LT(time_to_deliver(open_by_name({}), b.open_sink()), 8s);
}

TEST_F(PeerIdentity, SpareAddressesDoNotDelayTheEndOfALongCut) {
  addresses_ = {b.host.address(), c_.host.address().with_port(1), c_.host.address().with_port(2)};
  const Sink& sink = b.open_sink();
  SendStream& sender = open_by_name({});
  ASSERT_NE(time_to_deliver(sender, sink), kForever);
  lookup_time_ = 1h;  // The responder is the same one as before, so the name need not be confirmed.
  for (const Duration cut : {10'500ms, 11'500ms, 12'500ms}) {
    cut_both_ways();
    bed.run_for(cut);
    bed.filter = nullptr;
    EXPECT_LT(time_to_deliver(sender, sink), 250ms);
  }
}

TEST_F(PeerIdentity, AnEphemeralStreamFailsAtOnceIfAnotherEndpointAnswers) {
  SendStream& sender = a.open_sender(b);
  ASSERT_NE(time_to_deliver(sender, b.open_sink()), kForever);
  b.restart();
  EXPECT_LT(bed.run_until([&] { return failure_of(sender) == ErrorCode::peer_restarted; }), 1s);
}

/// The cut hides the name server too, and a query that it has taken is never answered.
class CutOfTheNameServer : public PeerIdentity {
 protected:
  CutOfTheNameServer() { EXPECT_NE(time_to_deliver(sender_, sink_), kForever); }
  void cut_for(Duration time) {
    cut_both_ways();
    lookup_time_ = 1h;
    bed.run_for(time);
    bed.filter = nullptr;
  }

  const Sink& sink_ = b.open_sink(kDurable);
  SendStream& sender_ = open_by_name(kDurable);
};

TEST_F(CutOfTheNameServer, DelaysNoDataAfterItsRepair) {
  for (const Duration cut : {2s, 4s, 7s, 28s}) {
    cut_for(cut);
    lookup_time_ = 1ms;
    EXPECT_LT(time_to_deliver(sender_, sink_), 250ms) << to_string(cut);
  }
}

TEST_F(CutOfTheNameServer, DelaysNoReceiverThatRestartedMeanwhile) {
  cut_for(4s);
  b.restart();
  lookup_time_ = 1ms;
  EXPECT_LT(time_to_deliver(sender_, b.open_sink(kDurable)), 1s);
}

TEST_F(CutOfTheNameServer, FailsNoEndIfThatServerStaysAway) {
  cut_for(29s);
  EXPECT_NE(time_to_deliver(sender_, sink_), kForever);
}

TEST_F(CutOfTheNameServer, FailsNoEndIfTheNameListsStandbys) {
  cut_for(29500ms);
  lookup_time_ = 1ms;
  addresses_ = {b.host.address(), c_.host.address().with_port(1), c_.host.address()};
  EXPECT_NE(time_to_deliver(sender_, sink_), kForever);
}

// A receiver is left only after a second of silence.
TEST(Standby, GetsNothingWhileTheReceiverIsBrieflySilent) {
  for (Duration delay = 0ms; delay < 1500ms; delay += 50ms) {
    struct History : NamedPeer {
      explicit History(Duration delay) {
        const Sink& sink = b.open_sink(kDurable);
        SendStream& sender = open_by_name(kDurable);
        EXPECT_NE(time_to_deliver(sender, sink), kForever);
        addresses_.push_back(c_.host.address());
        c_.open_sink(kDurable);
        a.host.pause();
        bed.run_for(4s);
        a.host.resume();
        bed.run_for(delay);
        b.host.pause();
        bed.run_for(950ms);
        b.host.resume();
        EXPECT_NE(time_to_deliver(sender, sink), kForever) << to_string(delay);
      }
    } history(delay);
  }
}

class OneWayCut : public PeerIdentity, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, OneWayCut, testing::Bool(), [](auto& test) { return test.param ? "Reopened" : "Kept"; });

// The commit's news reaches the sender while its own packets are still lost.
TEST_P(OneWayCut, LeavesNoFlowMute) {
  addresses_.push_back(c_.host.address().with_port(1));
  ReceiveStream& receiver = b.open_receiver({kDurable});
  SendStream* sender = &open_by_name(kDurable);
  sender->send({messages[0]});
  bed.run_for(100ms);
  const Cursor end = receiver.receive().value().end;
  bed.filter = [this](const sim::Datagram& packet) { return packet.from != a.host.id(); };
  bed.run_for(3500ms);
  receiver.commit(end);
  bed.run_for(500ms);
  if (GetParam()) {
    senders_.clear();
    sender = &open_by_name(kDurable);
    sender->send({messages[0]});
  }
  bed.filter = nullptr;
  EXPECT_LT(bed.run_until([&] { return sender->acknowledged() == end && sender->state() == StreamState::flowing; }),
            1500ms);
}

class EphemeralBesideAStandby : public PeerIdentity {
 protected:
  EphemeralBesideAStandby() {
    addresses_.push_back(c_.host.address());
    sender_ = &open_by_name({.timeout = 10s});
    EXPECT_NE(time_to_deliver(*sender_, sink_), kForever);
  }
  void expect_to_outlast_pauses() {
    for (const Duration pause : {1200ms, 2000ms, 3700ms, 7000ms}) {
      b.host.pause();
      bed.run_for(pause);
      b.host.resume();
      EXPECT_LT(time_to_deliver(*sender_, sink_), 1500ms) << to_string(pause);
    }
  }
  Duration time_to_fail() {
    return bed.run_until([&] { return failure_of(*sender_) == ErrorCode::peer_restarted; }, 20s);
  }

  const Sink& sink_ = b.open_sink();
  SendStream* sender_ = nullptr;
};

TEST_F(EphemeralBesideAStandby, OutlastsPausesIfThatIsIdle) { expect_to_outlast_pauses(); }

TEST_F(EphemeralBesideAStandby, OutlastsPausesIfThatWaitsForTheStream) {
  const Sink& standby = c_.open_sink();
  expect_to_outlast_pauses();
  EXPECT_THAT(standby.messages, testing::IsEmpty());
}

TEST_F(EphemeralBesideAStandby, FailsAtItsTimeoutIfItsReceiverStaysAway) {
  b.host.kill();
  EXPECT_THAT(time_to_fail(), testing::AllOf(testing::Gt(9s), testing::Le(10s)));
}

TEST_F(EphemeralBesideAStandby, FailsSoonIfItsReceiverRestarts) {
  b.host.kill();
  bed.run_for(3s);
  b.restart();
  EXPECT_LT(time_to_fail(), 1500ms);
}

TEST_F(EphemeralBesideAStandby, FailsSoonIfTheNameDropsItsReceiver) {
  b.host.kill();
  bed.run_for(3s);
  addresses_ = {c_.host.address()};
  EXPECT_LT(time_to_fail(), 1500ms);
}

TEST_F(PeerIdentity, AnEchoIsNoPeer) {
  std::vector<std::pair<sim::Datagram, std::vector<std::byte>>> echoes;
  bed.filter = [&](const sim::Datagram& packet) {
    echoes.emplace_back(sim::Datagram{packet.to, packet.from, packet.to_port, packet.from_port},
                        std::vector(packet.bytes.begin(), packet.bytes.end()));
    return false;
  };
  const Sink& own = a.open_sink();
  a.open_sender(b).send({messages[0]});
  const auto echo = [&] {
    for (const auto& [envelope, bytes] : std::exchange(echoes, {})) bed.inject(envelope, bytes);
    return !own.messages.empty();
  };
  EXPECT_EQ(bed.run_until(echo), kForever);
}

TEST_F(PeerIdentity, AHelloThatIsMisroutedToItsOwnEndpointOpensNoSession) {
  std::vector<std::pair<sim::Datagram, std::vector<std::byte>>> misrouted;
  bed.filter = [&](const sim::Datagram& packet) {
    // A NAT on the way changes the source port, and changes it back in the replies.
    sim::Datagram back{packet.from, packet.from, packet.from_port, packet.to_port};
    back.to_port = a.host.address().port;
    if (packet.to != a.host.id()) ++back.from_port;
    misrouted.emplace_back(back, std::vector(packet.bytes.begin(), packet.bytes.end()));
    return false;
  };
  const Sink& own = a.open_sink();
  a.open_sender(b).send({messages[0]});
  const auto misroute = [&] {
    for (const auto& [envelope, bytes] : std::exchange(misrouted, {})) bed.inject(envelope, bytes);
    return !own.messages.empty();
  };
  EXPECT_EQ(bed.run_until(misroute), kForever);
}

TEST_F(PeerIdentity, AnEndpointReachesItselfAtItsOwnAddress) {
  EXPECT_LT(time_to_deliver(a.open_sender(a), a.open_sink()), 5ms);
}

// A proxy stands in for the millions of lost replies: it holds the session's keys, and renumbers each reply.
TEST_F(PeerIdentity, RepliesAreReadAfterTheirNumbersHaveWrapped) {
  const std::unique_ptr<Crypto> crypto = sim::make_seeded_crypto(Random(1));
  std::map<uint8_t, std::vector<std::byte>> handshake;
  bed.filter = [&](const sim::Datagram& packet) {
    const ByteSpan body = Handshake::without_tag(packet.bytes);
    handshake[static_cast<uint8_t>(body[0])].assign(body.begin(), body.end());
    return true;
  };
  b.open_sink();
  SendStream& sender = a.open_sender(b);
  bed.run_for(50ms);
  NoNetwork no_network;
  Handshake observer(*crypto, no_network, {{std::byte{1}}});
  PacketKeys keys(*crypto, observer.session_secret(handshake[kind::kHello], handshake[kind::kWelcome]), kind::kReply);

  bed.filter = [&](const sim::Datagram& packet) { return packet.from == a.host.id(); };
  sender.send({messages[0]});
  bed.run_for(5s);
  bed.filter = [&](const sim::Datagram& packet) {
    if (packet.from == a.host.id()) return true;
    const auto header = read_header<PacketHeader>(packet.bytes);
    std::vector<std::byte> plain;
    std::vector<std::byte> sealed(packet.bytes.size());
    const ByteSpan frames = keys.open_frames(header.number, packet.bytes, plain).value();
    keys.seal_frames(header.session, header.number + PacketNumber{45'000'000}, frames, sealed);
    bed.inject(packet, sealed);
    return false;
  };
  EXPECT_LT(bed.run_until([&] { return sender.acknowledged().messages == 1; }), 250ms);
}

}  // namespace
}  // namespace taketurns
