// Waits for a disk or an application: each gets through, or shows a stall and then fails with its cause.
#include "base/stream_plumbing.h"
#include "durable/cursor_file.h"
#include "protocol/two_machines.h"
#include "support/known_fault.h"

namespace taketurns {
namespace {

using testing::HasSubstr;

const StreamOptions kQuick{.durable = true, .timeout = 2s};

class Waits : public testing::Test, protected TwoMachines {
 protected:
  static std::string error_of(const Stream& stream) {
    const std::optional<Error> error = stream.status().error;
    return error ? error->what() : "";
  }

  /// One commit for each message.
  void deliver_steps() {
    sink = &b.open_sink(kQuick);
    sender = &a.open_sender(b, kQuick);
    for (const std::vector<std::byte>& message : messages) ASSERT_TRUE(flushes(message));
  }
  bool flushes(const std::vector<std::byte>& message) {
    sender->send({message});
    sender->set_flushing(true);
    const auto is_flushed = [this] { return sender->acknowledged().messages >= sender->queued().messages; };
    bed.run_until([&] { return is_flushed() || sender->state() == StreamState::failed; }, 500ms);
    return is_flushed();
  }
  void restart_on_empty_disk() {
    a.host.kill();
    a.host.disk().replace({});
    a.restart();
    sender = &a.open_sender(b, kQuick);
  }

  Sink* sink = nullptr;
  SendStream* sender = nullptr;
};

class HungDisk : public Waits, public testing::WithParamInterface<bool> {
 protected:
  Machine& hung() { return GetParam() ? a : b; }
};

TEST_P(HungDisk, StallsAndThenFailsBothEndsWithItsCause) {
  deliver_steps();
  hung().host.disk().hang_until(bed.now() + 1h);
  sender->send({messages[0]});
  bed.run_for(1200ms);
  for (const Stream* end : std::initializer_list<Stream*>{sender, sink->stream.get()}) {
    EXPECT_EQ(end->state(), StreamState::stalled);
    EXPECT_THAT(end->status().stall_cause, HasSubstr("disk"));
  }
  bed.run_for(1100ms);
  EXPECT_EQ(failure_of(*sender), ErrorCode::storage);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::storage);
  EXPECT_THAT(error_of(GetParam() ? static_cast<Stream&>(*sink->stream) : *sender), HasSubstr("er's disk"));
}

TEST_P(HungDisk, FailsAnOpeningWithItsCause) {
  hung().host.disk().hang_until(bed.now() + 1h);
  sink = &b.open_sink(kQuick);
  sender = &a.open_sender(b, kQuick);
  bed.run_for(2300ms);
  EXPECT_EQ(failure_of(*sender), ErrorCode::storage);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::storage);
}

TEST_P(HungDisk, ThatComesBackCostsOnlyTime) {
  deliver_steps();
  hung().host.disk().hang_until(bed.now() + 1500ms);
  sender->send({messages[0]});
  bed.run_for(1900ms);
  EXPECT_EQ(sender->state(), StreamState::flowing);
  EXPECT_EQ(sink->stream->state(), StreamState::flowing);
  sender->finish();
  EXPECT_TRUE(finishes(*sender, *sink));
}

INSTANTIATE_TEST_SUITE_P(AtTheSender, HungDisk, testing::Bool());

TEST_F(Waits, ForAHungCommitEndThoughArrivalsAreSaved) {
  deliver_steps();
  bed.run_for(100ms);
  b.host.disk().hang_file("73.receiver");
  for (int step = 1; step <= 23 && !failure_of(*sender); ++step) {
    sender->send({messages[0]});
    bed.run_for(100ms);
    if (step == 12) {
      EXPECT_THAT(sender->status().stall_cause, HasSubstr("disk"));
    }
  }
  EXPECT_EQ(failure_of(*sender), ErrorCode::storage);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::storage);
}

TEST_F(Waits, InTheQueueOfADiskThatWorksOutlastTheTimeout) {
  const StreamOptions options{.durable = true, .timeout = 600ms};
  std::vector<const Stream*> ends;
  for (int i = 0; i < 1000; ++i) {
    ends.push_back(&b.open_receiver({options}, std::to_string(i)));
    ends.push_back(&a.open_sender(b, options, std::to_string(i)));
  }
  b.host.disk().slow_down(3ms);
  a.host.disk().slow_down(6ms);
  const auto is_flowing = [](const Stream* end) { return end->state() == StreamState::flowing; };
  const Duration time = bed.run_until([&] { return std::ranges::all_of(ends, is_flowing); });
  EXPECT_GT(time, 4 * options.timeout);
  EXPECT_NE(time, kForever);
}

TEST_F(Waits, ForTheApplicationsOwnDiskCountLikewise) {
  deliver_steps();
  StreamPlumbing::of(*sink->stream).report_disk_wait(1s);
  bed.run_for(300ms);
  EXPECT_EQ(sender->state(), StreamState::stalled);
  StreamPlumbing::of(*sink->stream).report_disk_wait({});
  bed.run_for(300ms);
  EXPECT_EQ(sender->state(), StreamState::flowing);
}

TEST_F(Waits, ForASlowReaderAreNamedButAreNoStall) {
  const ReceiveStream& receiver = b.open_receiver({.window = Bytes(1)});
  sender = &a.open_sender(b);
  send_all(*sender);
  bed.run_for(40s);
  EXPECT_EQ(sender->state(), StreamState::flowing);
  EXPECT_EQ(sender->status().peer_waiting.what, Waiting::For::application);
  EXPECT_EQ(receiver.status().peer_waiting.what, Waiting::For::credit);
  EXPECT_NEAR(to_seconds(receiver.status().peer_waiting.time), 40, 0.3);
}

TEST_F(Waits, OfASenderOnAnEmptyDiskThatFlushesEachStepEnd) {
  accept_new_peers();
  deliver_steps();
  restart_on_empty_disk();
  for (const std::vector<std::byte>& message : messages) EXPECT_TRUE(flushes(message));
  EXPECT_TRUE(flushes(messages[0]));
  EXPECT_EQ(sink->messages.size(), messages.size() + 1);
}

TEST_F(Waits, OfASenderThatRepeatsAStepWithOtherBytesEndAtOnce) {
  accept_new_peers();
  deliver_steps();
  restart_on_empty_disk();
  EXPECT_FALSE(flushes({~messages[0][0]}));
  EXPECT_EQ(failure_of(*sender), ErrorCode::diverged);
}

TEST_F(Waits, OfASenderThatFlushesEachStepEndAfterBothRestart) {
  accept_new_peers();
  deliver_steps();
  b.host.lose_power();
  b.restart();
  sink = &b.open_sink(kQuick);
  restart_on_empty_disk();
  bed.run_for(3250ms);  // A rebooted receiver waits out its predecessor's lease.
  for (const std::vector<std::byte>& message : messages) EXPECT_TRUE(flushes(message));
}

TEST_F(Waits, OfAReplayEndAtTheLastMessageThatItHasQueued) {
  accept_new_peers();
  ReceiveStream& receiver = b.open_receiver({kQuick});
  sender = &a.open_sender(b, kQuick);
  for (int i = 0; i < 9; ++i) sender->send({messages[3]});
  bed.run_for(50ms);
  for (int i = 1; i <= 9; ++i) {
    const Cursor end = receiver.receive().value().end;
    if (i % 3 == 0) receiver.commit(end);
  }
  bed.run_for(50ms);
  restart_on_empty_disk();
  for (int i = 0; i < 7; ++i) sender->send({messages[3]});
  bed.run_for(50ms);
  EXPECT_EQ(sender->acknowledged().messages, 7);
}

/// The receiver commits whole batches of messages, and a rerun of the sender flushes within them.
class FlushBetweenCommits : public Waits {
 protected:
  FlushBetweenCommits() { sender = &a.open_sender(b, kQuick); }

  void hand_over_a_batch() {
    send_all(*sender);
    bed.run_for(50ms);
    while (const std::optional<Message> message = receiver->receive()) received = message->end;
  }
  void commit() {
    receiver->commit(received);
    bed.run_for(50ms);
  }
  void restart_receiver() {
    b.restart();
    receiver = &b.open_receiver({kQuick});
  }
  void rerun() {
    a.restart();
    sender = &a.open_sender(b, {.durable = true, .timeout = 2s, .resume_from = Cursor{}});
  }
  bool flushes_a_batch() {
    for (const auto& message : std::span(messages).first(messages.size() - 1)) sender->send({message});
    return flushes(messages.back());
  }
  bool flushes_each_of_a_batch() {
    return std::ranges::all_of(messages, [this](const auto& message) { return flushes(message); });
  }

  ReceiveStream* receiver = &b.open_receiver({kQuick});
  Cursor received;
};

TEST_F(FlushBetweenCommits, IsAcknowledgedByTheSendersOwnHistory) {
  hand_over_a_batch();
  commit();
  rerun();
  EXPECT_TRUE(flushes_each_of_a_batch());
}

TEST_F(FlushBetweenCommits, IsAcknowledgedIfTheSenderHasLostItsHistory) {
  accept_new_peers();
  hand_over_a_batch();
  commit();
  restart_on_empty_disk();
  EXPECT_TRUE(flushes_each_of_a_batch());
}

TEST_F(FlushBetweenCommits, IsAcknowledgedIfTheSenderNeverHeardOfTheCommit) {
  hand_over_a_batch();
  a.host.kill();
  commit();
  rerun();
  EXPECT_TRUE(flushes_each_of_a_batch());
}

TEST_F(FlushBetweenCommits, IsAcknowledgedByARestartedReceiver) {
  hand_over_a_batch();
  a.host.kill();
  commit();
  restart_receiver();
  rerun();
  EXPECT_TRUE(flushes_each_of_a_batch());
}

TEST_F(FlushBetweenCommits, IsAcknowledgedByTheSendersOwnHistoryAfterTheReceiverHasRestarted) {
  hand_over_a_batch();
  commit();
  restart_receiver();
  rerun();
  EXPECT_TRUE(flushes_each_of_a_batch());
}

TEST_F(FlushBetweenCommits, IsAcknowledgedOnBothSidesOfTheLastCommitThatTheSenderHeardOf) {
  hand_over_a_batch();
  commit();
  hand_over_a_batch();
  a.host.kill();
  commit();
  rerun();
  EXPECT_TRUE(flushes_each_of_a_batch());
  EXPECT_TRUE(flushes_each_of_a_batch());
}

TEST_F(FlushBetweenCommits, IsAcknowledgedAfterARerunHasSavedACursorBetweenTwoCommits) {
  hand_over_a_batch();
  a.host.kill();
  commit();
  for (size_t steps = 1; steps <= messages.size(); ++steps) {
    restart_receiver();
    rerun();
    for (size_t i = 0; i < steps; ++i) EXPECT_TRUE(flushes(messages[i]));
  }
}

TEST_F(FlushBetweenCommits, IsAcknowledgedIfASlowReceiversCommitPassesIt) {
  hand_over_a_batch();
  a.restart();
  sender = &a.open_sender(b, kQuick);
  EXPECT_FALSE(flushes(messages[0]));
  commit();
  bed.run_for(450ms);
  EXPECT_EQ(sender->acknowledged().messages, 1);
}

TEST_F(FlushBetweenCommits, FailsAtTheTimeoutAndSaysWhyIfNoEndRemembersThePlace) {
  accept_new_peers();
  hand_over_a_batch();
  commit();
  b.host.kill();
  b.host.disk().put(CursorFile::name_for("s", "ends"), {});
  restart_receiver();
  restart_on_empty_disk();
  EXPECT_FALSE(flushes_each_of_a_batch());
  bed.run_for(2s);
  EXPECT_THAT(error_of(*sender), HasSubstr("queued again"));
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

TEST_F(FlushBetweenCommits, EndsAtTheNextOneThoughTheSenderNeverHeardOfIt) {
  hand_over_a_batch();
  commit();
  hand_over_a_batch();
  a.host.kill();
  commit();
  restart_receiver();
  rerun();
  EXPECT_TRUE(flushes_a_batch());
  EXPECT_TRUE(flushes_a_batch());
}

TEST_F(Waits, OfAReceiverForAFullDiskFailItAtItsCommit) {
  const ReceiveStream& receiver = *b.open_sink(kQuick).stream;
  sender = &a.open_sender(b, kQuick);
  bed.run_for(100ms);
  b.host.disk().set_full(true);
  send_all(*sender);
  bed.run_for(100ms);
  EXPECT_EQ(failure_of(receiver), ErrorCode::storage);
  b.host.disk().set_full(false);
  b.restart();
  sink = &b.open_sink(kQuick);
  bed.run_for(1s);
  EXPECT_EQ(sink->messages, messages);
}

/// The sender is killed before it hears of a commit that begins with an empty message.
class FlushBeforeAnEmptyMessage : public FlushBetweenCommits {
 protected:
  void commit_unheard(const std::vector<std::vector<std::byte>>& batch, bool each) {
    for (const std::vector<std::byte>& message : batch) sender->send({message});
    bed.run_for(50ms);
    a.host.kill();
    while (const std::optional<Message> message = receiver->receive()) {
      received = message->end;
      if (each) commit();
    }
    commit();
    rerun();
  }

  const std::vector<std::vector<std::byte>> empty_first{{}, messages[0], messages[3]};
};

TEST_F(FlushBeforeAnEmptyMessage, IsCheckedIfThatIsTheLastCommit) {
  hand_over_a_batch();
  commit();
  commit_unheard({{}}, true);
  EXPECT_TRUE(flushes_each_of_a_batch());
}

TEST_F(FlushBeforeAnEmptyMessage, IsCheckedIfOtherCommitsFollow) {
  hand_over_a_batch();
  commit();
  commit_unheard(empty_first, true);
  EXPECT_TRUE(flushes_each_of_a_batch());
}

TEST_F(FlushBeforeAnEmptyMessage, IsCheckedIfOnlyEmptyOnesWereAcknowledged) {
  for (int i = 0; i < 3; ++i) sender->send({});
  bed.run_for(50ms);
  for (int i = 0; i < 3; ++i) received = receiver->receive().value().end;
  commit();
  commit_unheard(empty_first, true);
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(flushes({}));
}

TEST_F(FlushBeforeAnEmptyMessage, IsCheckedAgainAfterASecondRestart) {
  hand_over_a_batch();
  commit();
  commit_unheard(empty_first, false);
  bed.run_for(50ms);
  send_all(*sender);
  for (const std::vector<std::byte>& message : empty_first) sender->send({message});
  bed.run_for(50ms);
  ASSERT_EQ(sender->acknowledged(), received);
  rerun();
  EXPECT_TRUE(flushes_each_of_a_batch());
}

TEST_F(FlushBetweenCommits, IsNotAcknowledgedIfTheReceiverHasOtherBytesThanThatHistory) {
  accept_new_peers();
  hand_over_a_batch();
  commit();
  const sim::SimulatedDisk::Files backup = a.host.disk().files();
  b.host.kill();
  b.host.disk().replace({});
  restart_receiver();
  restart_on_empty_disk();
  sender->send({messages[3]});
  hand_over_a_batch();
  commit();
  a.host.kill();
  a.host.disk().replace(backup);
  rerun();
  EXPECT_FALSE(flushes(messages[0]));
}

TEST_F(Waits, BehindAReceiverThatHasForgottenTheStepStallAndFailOnlyAFlush) {
  accept_new_peers();
  deliver_steps();
  const Cursor place = sink->stream->committed();
  b.host.kill();
  b.host.disk().replace({});
  b.restart();
  sink = &b.open_sink({.durable = true, .timeout = 2s, .resume_from = place});
  restart_on_empty_disk();
  sender->send({messages[0]});
  bed.run_for(10s);
  EXPECT_EQ(sender->state(), StreamState::stalled);
  EXPECT_THAT(sink->stream->status().stall_cause, HasSubstr("catch up"));
  sender->set_flushing(true);
  bed.run_for(200ms);
  EXPECT_THAT(error_of(*sender), HasSubstr("queued again"));
  EXPECT_THAT(error_of(*sink->stream), HasSubstr("queued again"));
}

class SeekRequest : public Waits {
 protected:
  static StreamOptions seekable(std::optional<Cursor> start = {}) {
    return {.durable = true, .timeout = 2s, .resume_from = start, .seekable = true, .accepts_new_peer = true};
  }

  SeekRequest() {
    sink = &b.open_sink(seekable());
    sender = &a.open_sender(b, seekable());
    EXPECT_TRUE(flushes(messages[0]));
  }
};

TEST_F(SeekRequest, StallsUntilTheApplicationHasSeenIt) {
  b.host.kill();
  b.host.disk().replace({});
  b.restart();
  sink = &b.open_sink(seekable());
  const std::initializer_list<const Stream*> ends{sender, sink->stream.get()};
  bed.run_for(10s);
  for (const Stream* end : ends) {
    EXPECT_EQ(end->state(), StreamState::stalled);
    EXPECT_THAT(end->status().stall_cause, HasSubstr("seek"));
  }
  const Cursor place = sender->seek_request().value();
  bed.run_for(10s);
  for (const Stream* end : ends) EXPECT_EQ(end->state(), StreamState::flowing);
  EXPECT_EQ(sink->stream->status().peer_waiting.what, Waiting::For::application);
  sender->seek(place);
  sender->send({messages[0]});
  bed.run_for(1s);
  EXPECT_EQ(sink->messages.size(), 1);
  EXPECT_EQ(sender->status().waiting.what, Waiting::For::nothing);
}

TEST_F(SeekRequest, LeavesAnIdleStreamFlowingIfTheReceiverLacksNothing) {
  a.restart();
  sender = &a.open_sender(b, seekable(Cursor{}));
  bed.run_for(10s);
  EXPECT_EQ(sender->state(), StreamState::flowing);
  EXPECT_TRUE(sender->seek_request());
}

TEST_F(Waits, OfARestartedSenderForASlowReceiverFlowAndEndAtEachStep) {
  ReceiveStream& receiver = b.open_receiver({kQuick});
  send_all(a.open_sender(b, kQuick));
  bed.run_for(100ms);
  a.restart();
  sender = &a.open_sender(b, kQuick);
  EXPECT_FALSE(flushes(messages[0]));
  EXPECT_EQ(bed.run_until([&] { return sender->state() != StreamState::flowing; }), kForever);
  while (const std::optional<Message> message = receiver.receive()) receiver.commit(message->end);
  bed.run_for(500ms);
  EXPECT_EQ(sender->acknowledged().messages, 1);
  for (size_t i = 1; i < messages.size(); ++i) EXPECT_TRUE(flushes(messages[i]));
}

TEST_F(Waits, ForAnOldCommitEndThoughManyMessagesWereFoundWaitingSince) {
  accept_new_peers();
  ReceiveStream& receiver = b.open_receiver({kQuick});
  sender = &a.open_sender(b, kQuick);
  for (int i = 0; i < 10'000; ++i) sender->send({messages[0]});
  bed.run_for(1s);
  receiver.commit(receiver.receive().value().end);
  restart_on_empty_disk();
  bed.run_for(100ms);
  Cursor end;
  while (const std::optional<Message> message = receiver.receive()) end = message->end;
  receiver.commit(end);
  EXPECT_TRUE(flushes(messages[0]));
}

TEST_F(Waits, OfAReceiverThatRefusedItsSenderNameTheCause) {
  sink = &b.open_sink(kQuick);
  sender = &a.open_sender(b);
  bed.run_for(3s);
  EXPECT_EQ(failure_of(*sender), ErrorCode::incompatible);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::incompatible);
  EXPECT_THAT(error_of(*sink->stream), HasSubstr("durable"));
}

TEST_F(Waits, ForACommitEndThoughTheReceiverClosedAndItsLastWordsWereLost) {
  std::unique_ptr<ReceiveStream> receiver = b.transport->open_receiver("s", {});
  sender = &a.open_sender(b);
  sender->finish();
  bed.run_for(50ms);
  cut_both_ways();
  receiver->commit(receiver->receive().value().end);
  receiver.reset();
  bed.run_for(50ms);
  bed.filter = nullptr;
  bed.run_for(500ms);
  EXPECT_EQ(sender->state(), StreamState::finished);
}

TEST_F(Waits, ForACommitEndThoughTheReceiverClosedDuringALongCut) {
  for (const Duration before_closing : {1s, 15s}) {
    a.restart();
    std::unique_ptr<ReceiveStream> receiver = b.transport->open_receiver("s", {});
    sender = &a.open_sender(b);
    sender->finish();
    bed.run_for(500ms);
    cut_both_ways();
    bed.run_for(before_closing);
    receiver->commit(receiver->receive().value().end);
    receiver.reset();
    bed.run_for(25s - before_closing);
    bed.filter = nullptr;
    bed.run_for(1s);
    EXPECT_EQ(sender->state(), StreamState::finished) << to_string(before_closing);
  }
}

}  // namespace
}  // namespace taketurns
