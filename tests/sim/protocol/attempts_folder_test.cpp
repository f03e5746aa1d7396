// What a shared folder of attempts keeps out, also when its files are removed or a host caches their names.
#include "base/despite_exceptions.h"
#include "protocol/replacement.h"
#include "support/known_fault.h"

namespace taketurns {
namespace {

class AttemptsFolder : public Replacement {
 protected:
  AttemptsFolder() {
    for (Machine* machine : {&a, &b, &other, &fourth}) machine->no_rivals = false;
  }
  /// Opens both ends, and has one message acknowledged.
  void start(Machine& sending, Machine& receiving) {
    sink = &receiving.open_sink(options);
    sender = &sending.open_sender(receiving, options);
    deliver_more();
  }
  /// Replaces both ends of the running stream, and returns whether the elders deliver one more message.
  bool elders_deliver_beside_successors() {
    SendStream& elder = *sender;
    const Sink& elders_sink = *sink;
    const std::pair before(elders_sink.messages.size(), elder.acknowledged());
    other.open_receiver({options});
    fourth.open_sender(other, options);
    elder.send({messages[0]});
    bed.run_for(10s);
    return std::pair(elders_sink.messages.size(), elder.acknowledged()) != before;
  }

  Machine& fourth = bed.add_machine();
  StreamOptions options{.durable = true, .seekable = true, .attempts_folder = "/shared", .receiver_name = "worker"};
};

TEST_F(AttemptsFolder, EndsAPairAtItsSuccessorsOpenings) {
  start(a, b);
  EXPECT_FALSE(elders_deliver_beside_successors());
}

TEST_F(AttemptsFolder, EndsAPairThoughItWasEmptied) {
  start(a, b);
  bed.shared_files->clear();
  EXPECT_FALSE(elders_deliver_beside_successors());
}

TEST_F(AttemptsFolder, EndsAPairThoughItsOldFilesWereRemoved) {
  start(a, b);
  const sim::SharedStore old = *bed.shared_files;
  for (Machine* machine : {&a, &b}) machine->restart();
  start(a, b);
  for (const auto& [file, text] : old) bed.shared_files->erase(file);
  EXPECT_FALSE(elders_deliver_beside_successors());
}

TEST_F(AttemptsFolder, EndsAPairThoughEveryHostCachesItsNames) {
  for (Machine* machine : {&a, &b, &other, &fourth}) machine->host.disk().shared_view().cache();
  start(fourth, other);
  for (int attempt = 0; attempt < 2; ++attempt) {
    const sim::SharedStore old = *bed.shared_files;
    for (Machine* machine : {&a, &b, &other, &fourth}) machine->restart();
    start(a, b);
    for (const auto& [file, text] : old) bed.shared_files->erase(file);
  }
  EXPECT_FALSE(elders_deliver_beside_successors());
}

TEST_F(AttemptsFolder, GivesAReceiverNothingOfAReplacedSenderThoughNoSuccessorReachesIt) {
  for (const bool is_cut_off : {true, false}) {
    wipe_all();
    start(a, b);
    SendStream& elder = *sender;
    const std::vector<std::vector<std::byte>> before = sink->messages;
    if (is_cut_off) cut_off(other);
    sender = &other.open_sender(b, options);
    elder.send({messages[2]});
    bed.run_for(5s);
    EXPECT_EQ(sink->messages, before);
    EXPECT_EQ(failure_of(elder), ErrorCode::fenced);
    bed.filter = nullptr;
    while (sink->messages.size() == before.size() && !HasFailure()) deliver_more();
    EXPECT_EQ(sink->messages.at(before.size()), messages[before.size() % messages.size()]);
  }
}

TEST_F(AttemptsFolder, EndsAnIdleSenderWithinTwoSeconds) {
  start(a, b);
  b.host.kill();
  other.open_sender(b, options);
  EXPECT_LT(bed.run_until([&] { return failure_of(*sender) == ErrorCode::fenced; }), 2s);
}

TEST_F(AttemptsFolder, GivesAWokenReceiverNothingOnALookFromBeforeItsFreeze) {
  ReceiveStream& elder = b.open_receiver({options});
  send_all(a.open_sender(b, options));
  ASSERT_NE(bed.run_until([&] { return elder.has_message(); }), kForever);
  b.host.disk().set_shared_reply_time(100ms);
  elder.receive();
  for (int freeze = 0; freeze < 2; ++freeze) {
    b.host.pause();
    bed.run_for(1s);
    if (freeze == 1) other.open_receiver({options});
    b.host.resume();
    bed.run_for(10ms);
    EXPECT_FALSE(elder.has_message());
  }
  EXPECT_EQ(bed.run_until([&] { return elder.has_message(); }), kForever);
}

TEST_F(AttemptsFolder, ServesAReceiverThatIsAwayDuringEveryLook) {
  start(a, b);
  const size_t before = sink->messages.size();
  b.host.disk().set_shared_reply_time(100ms);
  sender->send({messages[0]});
  for (int step = 0; step < 8; ++step) {
    b.host.pause();
    bed.run_for(1s);
    b.host.resume();
    bed.run_for(5ms);
  }
  EXPECT_GT(sink->messages.size(), before);
}

TEST_F(AttemptsFolder, KeepsItsSuccessorWaitingThoughItWasEmptied) {
  ReceiveStream& elder = b.open_receiver({options});
  send_all(a.open_sender(b, options));
  ASSERT_NE(bed.run_until([&] { return elder.has_message(); }), kForever);
  b.host.disk().hang_shared_until(bed.now() + 1h);
  bed.shared_files->clear();
  start(fourth, other);
  EXPECT_FALSE(elder.has_message());
}

TEST_F(AttemptsFolder, ThatIsNewLetsItsFirstAttemptTakeOver) {
  for (int attempt = 0; attempt < 3; ++attempt) {
    for (Machine* machine : {&a, &b}) machine->restart();
    start(a, b);
  }
  options.attempts_folder = "/next";
  a.host.kill();
  b.restart();
  start(other, b);
}

TEST_F(AttemptsFolder, ThatIsNotSharedIsNamedInTheError) {
  options.timeout = 2s;
  sink = &b.open_sink(options);
  a.host.disk().shared_view().mount(std::make_shared<sim::SharedStore>());
  sender = &a.open_sender(b, options);
  bed.run_for(3s);
  for (const Stream* end : std::array<const Stream*, 2>{sender, sink->stream.get()})
    EXPECT_THAT(cause_of(*end), testing::HasSubstr("must share that folder"));
}

TEST_F(AttemptsFolder, ThatHangsStallsAndFailsBothEnds) {
  options.timeout = 5s;
  for (Machine* machine : {&a, &b}) {
    wipe_all();
    start(a, b);
    machine->host.disk().hang_shared_until(bed.now() + 8s);
    sender->send({messages[0]});
    bed.run_for(1200ms);
    EXPECT_THAT(sender->status().stall_cause, testing::HasSubstr("disk does not answer"));
    EXPECT_THAT(sink->stream->status().stall_cause, testing::HasSubstr("disk does not answer"));
    bed.run_for(6s);
    EXPECT_EQ(failure_of(*sender), ErrorCode::storage);
    EXPECT_EQ(failure_of(*sink->stream), ErrorCode::storage);
    bed.run_for(1s);
  }
}

TEST_F(AttemptsFolder, ThatIsTooSlowForALeaseFailsTheStreamAtItsTimeout) {
  options.timeout = 10s;
  start(a, b);
  b.host.disk().set_shared_reply_time(kLease + 200ms);
  sender->send({messages[0]});
  bed.run_for(12s);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::storage);
}

TEST_F(AttemptsFolder, GrantsALeaseFromTheReadThoughTheLookHasWaitedLong) {
  start(a, b);
  b.host.disk().hang_shared_until(bed.now() + kLease + 1s);
  b.host.disk().set_shared_reply_time(2s);
  const size_t before = sink->messages.size();
  sender->send({messages[0]});
  EXPECT_LT(bed.run_until([&] { return sink->messages.size() > before; }), kLease + 3100ms);
}

TEST_F(AttemptsFolder, GetsNoAttemptFromAStreamThatWasClosedWhileItHung) {
  other.host.disk().hang_shared_until(bed.now() + 8s);
  other.transport->open_sender(b.host.address(), "s", other.with_version(options));
  start(a, b);
  bed.run_for(8s);
  deliver_more();
}

TEST_F(AttemptsFolder, LetsASenderTellOfAFailureAtItsOpening) {
  start(a, b);
  a.restart();
  a.source_version = "another";
  a.open_sender(b, options);
  bed.run_for(100ms);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::diverged);
}

TEST_F(AttemptsFolder, KeepsAReplacedReceiversFailureFromTheNextSender) {
  for (const bool has_folder : {true, false}) {
    wipe_all();
    if (!has_folder) options = at_attempt(0, 0);
    start(a, b);
    sink->stream->abort("attempt 0 has failed");
    bed.run_for(100ms);
    a.restart();
    if (!has_folder) options = at_attempt(1, 1);
    sink = &other.open_sink(options);
    sender = &a.open_sender(b, options);
    bed.run_for(1s);
    move_address(b, other);
    deliver_more();
  }
}

/// The receiving application keeps its effects and its cursor where its successor reads them.
class SharedJournal : public AttemptsFolder, public testing::WithParamInterface<bool> {
 protected:
  SharedJournal() {
    if (!GetParam()) options = at_attempt(0, 0);
    options.seekable = false;
    elder = open_receiver(b, 0, {});
    sender = &a.open_sender(b, options);
    send_all(*sender);
    bed.run_until([&] { return elder->has_message(); });
  }
  std::unique_ptr<ReceiveStream> open_receiver(Machine& machine, uint32_t attempt, const Cursor& place) const {
    ReceiverOptions own{options};
    own.resume_from = place;
    if (own.attempt) own.attempt = attempt;
    return machine.transport->open_receiver("s", own);
  }
  /// Ends the elder a little later, and returns whether the successor is then handed a message.
  bool successor_gets_a_message() {
    bed.run_for(1500ms);
    b.host.pause();
    move_address(b, other);
    return bed.run_until([&] { return successor->has_message(); }) != kForever;
  }

  std::unique_ptr<ReceiveStream> elder;
  std::unique_ptr<ReceiveStream> successor;
};

INSTANTIATE_TEST_SUITE_P(, SharedJournal, testing::Bool(),
                         [](const auto& info) { return info.param ? "WithAFolder" : "WithAttempts"; });

TEST_P(SharedJournal, GetsNoMessageTwiceThatTheElderTookAfterItsSuccessorsOpening) {
  successor = open_receiver(other, 1, {});
  bed.run_for(500us);
  const Cursor end = elder->receive().value().end;
  EXPECT_FALSE(successor_gets_a_message());
  EXPECT_THAT(cause_of(*successor), testing::HasSubstr("Read the saved cursor again"));
  successor = nullptr;
  successor = open_receiver(other, 2, end);
  ASSERT_NE(bed.run_until([&] { return successor->has_message(); }), kForever);
  EXPECT_EQ(successor->receive().value().end.messages, 2);
}

TEST_P(SharedJournal, GetsNoMessageTwiceThatTheElderCommitsAfterItsSuccessorsOpening) {
  const Cursor end = elder->receive().value().end;
  bed.run_for(1s);
  successor = open_receiver(other, 1, {});
  bed.run_for(2s);
  despite_exceptions([&] { elder->commit(end); });
  EXPECT_FALSE(successor_gets_a_message());
  EXPECT_EQ(failure_of(*successor), ErrorCode::history_lost);
}

TEST_P(SharedJournal, GetsNoMessageTwiceThoughTheSuccessorOpensAgainWhileTheElderActsOnIt) {
  successor = open_receiver(other, 1, {});
  bed.run_for(500us);
  const Cursor end = elder->receive().value().end;
  bed.run_for(1s);
  successor = nullptr;
  successor = open_receiver(other, 2, {});
  bed.run_for(500ms);
  despite_exceptions([&] { elder->commit(end); });
  EXPECT_FALSE(successor_gets_a_message());
  EXPECT_EQ(failure_of(*successor), ErrorCode::history_lost);
}

TEST_P(SharedJournal, KeepsItsSenderIfACommitCameBetweenTheSuccessorsReadAndItsOpening) {
  const Cursor end = elder->receive().value().end;
  elder->commit(end);
  bed.run_for(500ms);
  successor = open_receiver(other, 1, {});
  EXPECT_FALSE(successor_gets_a_message());
  EXPECT_EQ(failure_of(*successor), ErrorCode::history_lost);
  successor = nullptr;
  successor = open_receiver(other, 2, end);
  EXPECT_NE(bed.run_until([&] { return successor->has_message(); }), kForever);
}

TEST_P(SharedJournal, GetsAMessageAgainOnceTheCursorWasReadAfterTheEldersEnd) {
  successor = open_receiver(other, 1, {});
  bed.run_for(500us);
  elder->receive();
  EXPECT_FALSE(successor_gets_a_message());
  successor = nullptr;
  successor = open_receiver(other, 2, {});
  EXPECT_NE(bed.run_until([&] { return successor->has_message(); }), kForever);
}

class SharedJournalAndFolder : public SharedJournal {};
INSTANTIATE_TEST_SUITE_P(, SharedJournalAndFolder, testing::Values(true));

TEST_P(SharedJournalAndFolder, GetsNoMessageTwiceThoughTheElderClosesAtItsCommit) {
  const Cursor end = elder->receive().value().end;
  bed.run_for(100ms);
  successor = open_receiver(other, 1, {});
  elder->commit(end);
  elder = nullptr;
  EXPECT_FALSE(successor_gets_a_message());
}

TEST_P(SharedJournal, GetsNoMessageTwiceThoughTheEldersFolderHangs) {
  b.host.disk().hang_shared_until(bed.now() + 1h);
  successor = open_receiver(other, 1, {});
  bed.run_for(300ms);
  ASSERT_TRUE(elder->receive());
  EXPECT_FALSE(successor_gets_a_message());
  EXPECT_EQ(failure_of(*successor), ErrorCode::history_lost);
}

TEST_P(SharedJournal, GetsAMessageAgainThatTheElderHadOnlyTaken) {
  elder->receive();
  bed.run_for(1s);
  successor = open_receiver(other, 1, {});
  EXPECT_TRUE(successor_gets_a_message());
}

// That history is the last one's, if the elder acts on the message and the successor had read its cursor before.
TEST_P(SharedJournal, OpenBugGetsAMessageTwiceThatTheElderTookBeforeTheOpeningAndNeverCommits) {
  const Cursor read_by_successor;
  elder->receive();
  bed.run_for(1s);
  successor = open_receiver(other, 1, read_by_successor);
  expect_known_fault(successor_gets_a_message(), "both receivers act on the first message");
}

}  // namespace
}  // namespace taketurns
