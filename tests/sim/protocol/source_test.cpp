// What a durable end must say or show before it goes on from a cursor.
#include "base/despite_exceptions.h"
#include "durable/commit_history.h"
#include "engine/stream_calls.h"
#include "protocol/two_machines.h"
#include "support/throws_error.h"

namespace taketurns {
namespace {

const auto kAsksForTheSource = throws_error(ErrorCode::invalid_argument, "`source_version`");
const auto kFindsOtherBytes = throws_error(ErrorCode::invalid_argument, "are not the ones");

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
  static uint64_t show(SendStream& sender, ByteSpan bytes, uint64_t digest = 0) {
    return sender.show_source(digest, bytes);
  }
  /// What a Sender's flush would give now.
  static std::optional<bool> flush_of(SendStream& sender) {
    return SendCalls(sender, Bytes(1 << 20), Bytes(1 << 20)).acknowledgement_of(sender.queued());
  }
  /// Delivers `count` messages of this text, and returns the receiver's cursor after each. Both ends are then down.
  std::vector<Cursor> run(const std::string& version, const std::vector<std::byte>& text, uint64_t count) {
    a.source_version = version;
    ReceiveStream& receiver = b.open_receiver({kAccepting});
    SendStream& sender = a.open_sender(b, kAccepting);
    for (uint64_t number = 0; number < count; ++number) sender.send({text});
    std::vector<Cursor> ends;
    const auto is_delivered = [&] {
      while (const std::optional<Message> message = receiver.receive())
        receiver.commit(ends.emplace_back(message->end));
      return receiver.acknowledged().messages == count;
    };
    EXPECT_NE(bed.run_until(is_delivered), kForever);
    a.restart();
    b.restart();
    return ends;
  }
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
  EXPECT_EQ(show(sender, std::span(first).subspan(1000), show(sender, std::span(first).first(1000))), place.digest);
  EXPECT_TRUE(delivers_second(sender, sink));
}

TEST_F(Resuming, TakesNoOtherDigestForProof) {
  deliver_first("");
  SendStream& sender = a.open_sender(b, kDurable);
  EXPECT_EQ(a.transport->extend_digest(0, first), place.digest);
  EXPECT_THAT([&] { sender.send({second}); }, throws_error(ErrorCode::invalid_argument, "`show_source`"));
  show(sender, std::span(first).first(2999));
  show(sender, {}, place.digest);
  // This digest has been kept from an earlier run, so the bytes before it have not been read.
  const uint64_t kept = b.transport->extend_digest(0, std::span(first).first(2000));
  EXPECT_EQ(show(sender, std::span(first).subspan(2000), kept), place.digest);
  EXPECT_THAT([&] { sender.send({second}); }, kAsksForTheSource);
}

TEST_F(Resuming, IsUndisturbedByOtherDigestsAndSenders) {
  deliver_first("");
  const Sink& sink = b.open_sink(kDurable);
  SendStream& sender = a.open_sender(b, kDurable);
  auto other = a.transport->open_sender(b.host.address(), "t", {at_place(kDurable)});
  const uint64_t own = show(sender, std::span(first).first(1000));
  for (uint64_t number = 0; number < 140'000; ++number)
    a.transport->extend_digest(0, std::as_bytes(std::span(&number, 1)));
  show(*other, changed);
  other = nullptr;
  show(sender, std::span(first).subspan(1000), own);
  EXPECT_TRUE(delivers_second(sender, sink));
}

TEST_F(Resuming, TakesNoNeighboursSourceForItsOwn) {
  deliver_first("");
  const auto open = [&](const char* name) {
    return a.transport->open_sender(b.host.address(), name, {at_place(kDurable)});
  };
  const std::array senders{open("s"), open("t"), open("u")};
  show(*senders[0], changed);
  show(*senders[1], second, show(*senders[1], first));
  EXPECT_THAT([&] { senders[0]->send({second}); }, kFindsOtherBytes);
  EXPECT_NO_THROW(senders[1]->send({second}));
  EXPECT_THAT([&] { senders[2]->send({second}); }, kAsksForTheSource);
}

TEST_F(Resuming, ReportsNoFlushForASourceThatIsNotShown) {
  deliver_first("");
  b.open_sink(kDurable);
  SendStream& sender = a.open_sender(b, kDurable);
  bed.run_for(1s);
  EXPECT_THAT([&] { flush_of(sender); }, kAsksForTheSource);
  show(sender, changed);
  EXPECT_THAT([&] { flush_of(sender); }, kFindsOtherBytes);
  show(sender, first);
  EXPECT_EQ(flush_of(sender), true);
}

TEST_F(Resuming, ReportsNoSuccessUnderAnotherVersion) {
  deliver_first("monday", kAccepting);
  a.source_version = "tuesday";
  for (const bool has_state : {true, false}) {
    has_state ? a.restart() : wipe(a);
    b.restart();
    const Sink& sink = b.open_sink(kAccepting);
    SendStream& sender = a.open_sender(b, at_place(kAccepting));
    bed.run_for(5s);
    EXPECT_THAT([&] { flush_of(sender); }, throws_error(ErrorCode::diverged, "another `source_version`"));
    EXPECT_EQ(sender.acknowledged(), Cursor{});
    EXPECT_EQ(failure_of(*sink.stream), ErrorCode::diverged);
  }
}

// Both ends are on their own folders, but load the checkpoint of another source.
TEST_F(Resuming, SavesNoLaterCursorBesideAVersionThatDoesNotCoverIt) {
  place = run("old", changed, 3).back();
  wipe(a);
  wipe(b);
  run("new", first, 2);
  for (int start = 0; start < 2; ++start) {
    const Sink& sink = b.open_sink(at_place(kAccepting));
    SendStream& sender = a.open_sender(b, at_place(kAccepting));
    bed.run_for(1s);
    EXPECT_THAT([&] { flush_of(sender); }, throws_error(ErrorCode::diverged, "has a record"));
    EXPECT_THAT([&] { sender.send({second}); }, throws_error(ErrorCode::diverged, "has a record"));
    bed.run_for(1s);
    EXPECT_THAT(sink.messages, testing::IsEmpty());
    a.restart();
    b.restart();
  }
}

TEST_F(Resuming, SeeksBeforeItsHistoryOnlyToBytesOfItsVersion) {
  const Cursor of_another_run = run("old", std::vector(1, std::byte{1}), 3).back();
  wipe(a);
  wipe(b);
  const std::vector text(1, std::byte{2});
  const Cursor own = run("new", text, CommitHistory::kMaxCommits + 1000)[2];
  for (const Cursor& checkpoint : {of_another_run, own}) {
    a.restart();
    wipe(b);
    place = checkpoint;
    const Sink& sink = b.open_sink(at_place(kAccepting));
    SendStream& sender = a.open_sender(b, kAccepting);
    bed.run_until([&] {
      if (sender.seek_request()) despite_exceptions([&] { sender.seek(*sender.seek_request()); });
      if (!failure_of(sender) && !sender.seek_request() && sender.queued() == place) sender.send({text});
      return !sink.messages.empty();
    });
    EXPECT_EQ(sink.messages.size(), checkpoint == own ? 1 : 0);
    EXPECT_EQ(failure_of(sender), checkpoint == own ? std::nullopt : std::optional(ErrorCode::diverged));
  }
}

TEST_F(Resuming, TakesTheVersionFromTheReceiversCursorIfBothStatesAreLost) {
  place = run("monday", first, 1).back();
  for (const auto& [version, name] : {std::pair("tuesday", "s"), {"monday", "t"}, {"monday", "s"}}) {
    wipe(a);
    wipe(b);
    a.source_version = version;
    const Sink& sink = b.open_sink(at_place(kAccepting), name);
    SendStream& sender = a.open_sender(b, at_place(kAccepting), name);
    sender.send({second});
    bed.run_for(5s);
    const bool is_own = a.source_version == "monday" && name == std::string("s");
    EXPECT_EQ(sink.messages.size(), is_own ? 1 : 0) << version << name;
    EXPECT_EQ(failure_of(sender), is_own ? std::nullopt : std::optional(ErrorCode::diverged));
  }
}

TEST_F(Resuming, SeeksAheadToANamedReceiverThatHasOnlyItsCursor) {
  a.source_version = "monday";
  StreamOptions options = kAccepting;
  options.receiver_name = "worker";
  ReceiveStream& receiver = b.open_receiver({options});
  SendStream& earlier = a.open_sender(b, options);
  for (const bool commits : {true, false}) {
    earlier.send({first});
    bed.run_for(100ms);
    place = receiver.receive().value().end;
    if (commits) receiver.commit(place);
  }
  a.restart();
  wipe(b);
  const Sink& sink = b.open_sink(at_place(options));
  SendStream& sender = a.open_sender(b, options);
  await_seek_request(sender);
  sender.seek(place);
  EXPECT_TRUE(delivers_second(sender, sink));
}

TEST_F(Resuming, SavesAnAddedVersionWhileItIsStillBehindItsReceiver) {
  deliver_first("");
  const sim::SimulatedDisk::Files behind = a.host.disk().files();
  a.checks_source = true;
  b.open_sink(kDurable);
  SendStream& earlier = a.open_sender(b, kDurable);
  for (int count = 0; count < 3; ++count) earlier.send({second}), bed.run_for(100ms);
  a.host.kill();
  a.host.disk().replace(behind);
  a.source_version = "monday";
  for (const uint64_t count : {2, 3}) {
    a.restart();
    a.checks_source = count == 2;
    SendStream& sender = a.open_sender(b, kDurable);
    sender.send({second});
    EXPECT_NE(bed.run_until([&] { return sender.acknowledged().messages == count; }), kForever) << count;
  }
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
  show(earlier, first);
  ASSERT_TRUE(delivers_second(earlier, b.open_sink(kDurable)));
  a.restart();
  SendStream& sender = a.open_sender(b, kDurable);
  show(sender, second, show(sender, changed));
  EXPECT_THAT([&] { sender.finish(); }, kFindsOtherBytes);
  show(sender, second, show(sender, first));
  EXPECT_NO_THROW(sender.finish());
}

TEST_F(Resuming, DoesNotSeekOnTheRequestsOwnDigest) {
  deliver_first("", kAccepting);
  wipe(a);
  const Sink& sink = b.open_sink(kAccepting);
  SendStream& sender = a.open_sender(b, kAccepting);
  await_seek_request(sender);
  show(sender, changed);
  EXPECT_THAT([&] { sender.seek(place); }, kFindsOtherBytes);
  show(sender, first);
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
    EXPECT_THAT([&] { sender.seek(place); }, throws_error(ErrorCode::diverged, "`show_source`"));
    a.restart();
    b.restart();
  }
  const Sink& sink = b.open_sink(at_place(kAccepting));
  SendStream& sender = a.open_sender(b, kAccepting);
  await_seek_request(sender);
  show(sender, first);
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
  EXPECT_THAT([&] { sender.seek(place); }, throws_error(ErrorCode::diverged, "`show_source`"));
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
  show(sender, first);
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
