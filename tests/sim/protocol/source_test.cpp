// What a durable end must say or show before it goes on from a cursor.
#include "protocol/two_machines.h"
#include "support/throws_error.h"

namespace taketurns {
namespace {

const auto kAsksForTheSource = throws_error(ErrorCode::invalid_argument, "`source_version`");

/// The first of two messages has been delivered, and both ends are down.
struct Resuming : testing::Test, TwoMachines {
  void deliver_first(const std::string& version, const StreamOptions& options = kDurable) {
    a.source_version = version;
    const Sink& sink = b.open_sink(options);
    SendStream& sender = a.open_sender(b, options);
    sender.send({first});
    ASSERT_NE(bed.run_until([&] { return sink.stream->acknowledged().messages == 1; }), kForever);
    bed.run_for(100ms);
    place = sender.acknowledged();
    a.restart();
    b.restart();
  }
  void wipe(Machine& machine) {
    machine.host.kill();
    machine.host.disk().replace({});
    machine.restart();
  }
  uint64_t show(ByteSpan bytes, uint64_t digest = 0) const { return a.transport->extend_digest(digest, bytes); }
  bool delivers_second(SendStream& sender, const Sink& sink) {
    sender.send({second});
    sender.finish();
    return finishes(sender, sink) && sink.messages == std::vector(1, second);
  }
  void await_seek_request(const SendStream& sender) {
    ASSERT_NE(bed.run_until([&] { return sender.seek_request() == place; }), kForever);
  }
  StreamOptions at_place(StreamOptions options) const {
    options.resume_from = place;
    return options;
  }

  const std::vector<std::byte> first = random_bytes(3000, 1);
  const std::vector<std::byte> changed = random_bytes(3000, 2);
  const std::vector<std::byte> second = random_bytes(100, 3);
  Cursor place;
};

TEST_F(Resuming, IsRefusedUntilTheEarlierBytesAreShown) {
  deliver_first("");
  const Sink& sink = b.open_sink(kDurable);
  SendStream& sender = a.open_sender(b, kDurable);
  EXPECT_THAT([&] { sender.send({second}); }, kAsksForTheSource);
  EXPECT_THAT([&] { sender.finish(); }, kAsksForTheSource);
  bed.run_for(1s);
  EXPECT_EQ(sender.queued(), place);
  EXPECT_EQ(show(std::span(first).subspan(1000), show(std::span(first).first(1000))), place.digest);
  EXPECT_TRUE(delivers_second(sender, sink));
}

TEST_F(Resuming, TakesNoOtherDigestForProof) {
  deliver_first("");
  const uint64_t before_opening = show(first);
  a.open_sender(b, kDurable, "another");
  SendStream& sender = a.open_sender(b, kDurable);
  show(changed);
  show(std::span(first).first(2999));
  show({}, before_opening);
  // This digest has been kept from an earlier run, so the bytes before it have not been read.
  const uint64_t kept = b.transport->extend_digest(0, std::span(first).first(2000));
  EXPECT_EQ(show(std::span(first).subspan(2000), kept), place.digest);
  EXPECT_THAT([&] { sender.send({second}); }, kAsksForTheSource);
}

TEST_F(Resuming, FollowsChecksThatRunSideBySide) {
  deliver_first("");
  const Sink& sink = b.open_sink(kDurable);
  SendStream& sender = a.open_sender(b, kDurable);
  const ByteSpan start = std::span(first).first(1000);
  const uint64_t own = show(start);
  show(changed, show(start));
  show(std::span(first).subspan(1000), own);
  EXPECT_TRUE(delivers_second(sender, sink));
}

TEST_F(Resuming, TakesADigestForEachSenderOfTheSameBytes) {
  deliver_first("");
  const auto open = [&](const char* name) {
    return a.transport->open_sender(b.host.address(), name, {at_place(kDurable)});
  };
  const std::array senders{open("s"), open("t")};
  show(first);
  show(changed);
  for (const auto& sender : senders)
    EXPECT_THAT([&] { sender->send({second}); }, throws_error(ErrorCode::invalid_argument, "once for each"));
  show(first);
  const auto latecomer = open("u");
  for (const auto& sender : senders) EXPECT_NO_THROW(sender->send({second}));
  EXPECT_THAT([&] { latecomer->send({second}); }, kAsksForTheSource);
}

TEST_F(Resuming, KeepsNoDigestThatMayBeOfASenderWhichHasClosed) {
  deliver_first("");
  SendStream& sender = a.open_sender(b, kDurable);
  auto other = a.transport->open_sender(b.host.address(), "t", {at_place(kDurable)});
  show(first);
  other = nullptr;
  other = a.transport->open_sender(b.host.address(), "u", {at_place(kDurable)});
  show(first);
  EXPECT_THAT([&] { sender.send({second}); }, kAsksForTheSource);
}

TEST_F(Resuming, NeedsNothingOfASenderThatQueuesEverythingAgain) {
  deliver_first("");
  const Sink& sink = b.open_sink(kDurable);
  SendStream& sender = a.open_sender(b, {.durable = true, .resume_from = Cursor{}});
  sender.send({first});
  EXPECT_TRUE(delivers_second(sender, sink));
}

TEST_F(Resuming, DoesNotFinishAgainForASourceThatIsNotShown) {
  deliver_first("");
  SendStream& earlier = a.open_sender(b, kDurable);
  show(first);
  ASSERT_TRUE(delivers_second(earlier, b.open_sink(kDurable)));
  a.restart();
  SendStream& sender = a.open_sender(b, kDurable);
  show(second, show(changed));
  EXPECT_THAT([&] { sender.finish(); }, kAsksForTheSource);
  show(second, show(first));
  EXPECT_NO_THROW(sender.finish());
}

TEST_F(Resuming, DoesNotSeekOnTheRequestsOwnDigest) {
  deliver_first("", kAccepting);
  wipe(a);
  const Sink& sink = b.open_sink(kAccepting);
  SendStream& sender = a.open_sender(b, kAccepting);
  await_seek_request(sender);
  show(changed);
  EXPECT_THAT([&] { sender.seek(place); }, kAsksForTheSource);
  show(first);
  sender.seek(place);
  EXPECT_TRUE(delivers_second(sender, sink));
}

TEST_F(Resuming, ReadsNothingUnderTheSameVersion) {
  deliver_first("monday");
  EXPECT_TRUE(delivers_second(a.open_sender(b, kDurable), b.open_sink(kDurable)));
}

TEST_F(Resuming, FailsUnderAnotherVersionOrNoneAndKeepsTheStream) {
  deliver_first("monday");
  for (const char* version : {"tuesday", ""}) {
    a.source_version = version;
    SendStream& sender = a.open_sender(b, kDurable);
    bed.run_for(100ms);
    EXPECT_THAT([&] { sender.send({second}); }, throws_error(ErrorCode::diverged, "another `source_version`"));
    a.restart();
  }
  a.source_version = "monday";
  EXPECT_TRUE(delivers_second(a.open_sender(b, kDurable), b.open_sink(kDurable)));
}

TEST_F(Resuming, ComparesTheReceiversVersionIfTheSenderHasLostItsState) {
  deliver_first("monday", kAccepting);
  wipe(a);
  for (const bool sends_at_once : {true, false, true}) {
    a.source_version = "tuesday";
    const Sink& sink = b.open_sink(kAccepting);
    SendStream& sender = a.open_sender(b, at_place(kAccepting));
    if (sends_at_once) sender.send({second});
    bed.run_for(5s);
    EXPECT_THAT([&] { sender.send({second}); }, throws_error(ErrorCode::diverged, "another `source_version`"));
    EXPECT_THAT(sink.messages, testing::IsEmpty());
    a.restart();
    b.restart();
  }
  a.source_version = "monday";
  EXPECT_TRUE(delivers_second(a.open_sender(b, at_place(kAccepting)), b.open_sink(kAccepting)));
}

TEST_F(Resuming, BelievesNoVersionThatBothEndsHaveForgotten) {
  deliver_first("monday", kAccepting);
  wipe(a);
  wipe(b);
  a.source_version = "tuesday";
  for (int run = 0; run < 2; ++run) {
    b.open_sink(at_place(kAccepting));
    SendStream& sender = a.open_sender(b, kAccepting);
    await_seek_request(sender);
    EXPECT_THAT([&] { sender.seek(place); }, throws_error(ErrorCode::diverged, "`extend_digest`"));
    a.restart();
    b.restart();
  }
  const Sink& sink = b.open_sink(at_place(kAccepting));
  SendStream& sender = a.open_sender(b, kAccepting);
  await_seek_request(sender);
  show(first);
  sender.seek(place);
  EXPECT_TRUE(delivers_second(sender, sink));
}

TEST_F(Resuming, BelievesNoVersionThatIsNewToTheStream) {
  deliver_first("");
  a.source_version = "tuesday";
  const Sink& sink = b.open_sink(kDurable);
  SendStream& sender = a.open_sender(b, kDurable);
  EXPECT_FALSE(delivers_second(sender, sink));
  EXPECT_THAT([&] { sender.finish(); }, throws_error(ErrorCode::diverged, "`checks_source`"));
  EXPECT_THAT(sink.messages, testing::IsEmpty());
  a.restart();
  b.restart();
  a.checks_source = true;
  EXPECT_TRUE(delivers_second(a.open_sender(b, kDurable), b.open_sink(kDurable)));
}

TEST_F(Resuming, BelievesNoVersionOfAReceiverWithOtherBytes) {
  deliver_first("monday", kAccepting);
  Machine& stranger = bed.add_machine();
  Machine& its_source = bed.add_machine();
  its_source.source_version = "monday";
  const Sink& sink = stranger.open_sink(kAccepting);
  SendStream& its_sender = its_source.open_sender(stranger, kAccepting);
  for (const auto* message : {&changed, &second}) its_sender.send({*message}), bed.run_for(100ms);
  its_source.host.kill();
  place = sink.stream->committed();
  SendStream& sender = a.open_sender(stranger, kAccepting);
  await_seek_request(sender);
  EXPECT_THAT([&] { sender.seek(place); }, throws_error(ErrorCode::diverged, "`extend_digest`"));
}

TEST_F(Resuming, BelievesTheReceiversVersionAtAPlaceWithinOneOfItsCommits) {
  a.source_version = "monday";
  accept_new_peers();
  ReceiveStream& receiver = b.open_receiver({kDurable});
  SendStream& earlier = a.open_sender(b, kDurable);
  for (const auto* message : {&first, &second}) earlier.send({*message});
  bed.run_for(100ms);
  receiver.receive();
  receiver.commit(receiver.receive().value().end);
  bed.run_for(100ms);
  wipe(a);
  a.open_sender(b, kDurable).send({first});
  bed.run_for(100ms);
  a.restart();
  SendStream& sender = a.open_sender(b, kDurable);
  ASSERT_EQ(sender.queued().messages, 1);
  sender.send({second});
  EXPECT_NE(bed.run_until([&] { return sender.acknowledged().messages == 2; }), kForever);
}

// The sender is stopped before it has caught up, and the receiver's record is lost next.
TEST_F(Resuming, KeepsAVersionThatTheReceiverHasConfirmedDuringARepeat) {
  a.source_version = "monday";
  accept_new_peers();
  const Sink& earlier = b.open_sink(kDurable);
  SendStream& original = a.open_sender(b, kDurable);
  for (const auto* message : {&first, &second}) original.send({*message});
  bed.run_for(100ms);
  place = earlier.stream->committed();
  wipe(a);
  a.open_sender(b, kDurable).send({first});
  bed.run_for(100ms);
  a.restart();
  wipe(b);
  const Sink& sink = b.open_sink(at_place(kDurable));
  SendStream& sender = a.open_sender(b, kDurable);
  ASSERT_EQ(sender.queued().messages, 1);
  sender.send({second});
  EXPECT_TRUE(delivers_second(sender, sink));
}

TEST_F(Resuming, KeepsTheFirstVersionThatAStreamIsGiven) {
  deliver_first("");
  a.source_version = "monday";
  const Sink& sink = b.open_sink(kDurable);
  SendStream& sender = a.open_sender(b, kDurable);
  show(first);
  sender.send({second});
  bed.run_for(1s);
  EXPECT_EQ(sink.messages, std::vector(1, second));
  a.restart();
  a.source_version = "tuesday";
  EXPECT_THAT([&] { a.open_sender(b, kDurable).finish(); }, throws_error(ErrorCode::diverged, "another"));
}

TEST_F(Resuming, AReceiverMustSayWhere) {
  const auto opens = [&](ReceiverOptions options) {
    options.no_rivals = true;
    b.transport->open_receiver("s", options);
  };
  EXPECT_THAT([&] { opens({{.durable = true}}); }, throws_error(ErrorCode::invalid_argument, "`resume_from`"));
  EXPECT_THAT([&] { opens({{.durable = true}}); }, throws_error(ErrorCode::invalid_argument, "`at_least_once`"));
  EXPECT_NO_THROW(opens({at_place({.durable = true})}));
  EXPECT_NO_THROW(opens({kSeekable}));
  EXPECT_NO_THROW(opens({{.durable = true, .at_least_once = true}}));
}

TEST_F(Resuming, AJobWhoseFoldersAreRestoredGetsNothingAgain) {
  deliver_first("monday");
  const sim::SimulatedDisk::Files backups[] = {a.host.disk().files(), b.host.disk().files()};
  const Sink& before = b.open_sink(at_place(kDurable));
  a.open_sender(b, kDurable).send({second});
  ASSERT_NE(bed.run_until([&] { return before.stream->acknowledged().messages == 2; }), kForever);
  place = before.stream->committed();
  for (Machine* machine : {&a, &b}) {
    machine->host.kill();
    machine->host.disk().replace(backups[machine == &b]);
    machine->restart();
  }
  const Sink& sink = b.open_sink(at_place(kDurable));
  SendStream& sender = a.open_sender(b, kDurable);
  sender.send({second});
  sender.finish();
  EXPECT_TRUE(finishes(sender, sink));
  EXPECT_THAT(sink.messages, testing::IsEmpty());
}

}  // namespace
}  // namespace taketurns
