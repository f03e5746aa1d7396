// Which of its history an end may keep when it goes on from beyond its saved cursor.
#include "durable/commit_history.h"
#include "durable/lease.h"
#include "protocol/delivered_stream.h"
#include "support/known_fault.h"

namespace taketurns {
namespace {

const StreamOptions kJumping{.durable = true, .timeout = 3s, .seekable = true};

/// The sender goes on from a place beyond its saved cursor, so its own digests do not link its history to what follows.
/// The parameter says whether it gets there by a seek.
class JumpAhead : public DeliveredStream, public testing::WithParamInterface<bool> {
 protected:
  static constexpr std::array kOld{std::byte{1}};
  static constexpr std::array kNew{std::byte{2}};

  JumpAhead() { accept_new_peers(); }

  void deliver(ByteSpan record, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      sender->send({record});
      bed.run_for(20ms);
    }
  }
  void begin_a_run(ByteSpan record, size_t count) {
    wipe(a);
    wipe(b);
    sink = &b.open_sink(kJumping);
    sender = &a.open_sender(b, kJumping);
    deliver(record, count);
  }
  /// The state is from after five old records, and the receiver has six of these.
  void restore_and_finish(ByteSpan record) {
    begin_a_run(kOld, 5);
    const sim::SimulatedDisk::Files backup = a.host.disk().files();
    if (std::ranges::equal(record, kOld)) {
      deliver(kOld, 1);
    } else {
      begin_a_run(record, 6);
    }
    const Cursor place = sender->acknowledged();
    replace_disk(a, backup);
    StreamOptions options = kJumping;
    if (!GetParam()) options.resume_from = place;
    sender = &a.open_sender(b, options);
    bed.run_for(100ms);
    sender->show_source(0, std::vector(6, record.front()));
    if (GetParam()) sender->seek(place);
    deliver(record, 2);
    sender->finish();
    ASSERT_TRUE(finishes(*sender, *sink));
  }
  void rerun(ByteSpan record, size_t count) {
    a.restart();
    sender = &a.open_sender(b, {.durable = true, .timeout = 3s, .resume_from = Cursor{}});
    while (sender->queued().messages < count) sender->send({record});
    bed.run_for(4s);
  }
};

INSTANTIATE_TEST_SUITE_P(, JumpAhead, testing::Bool());

TEST_P(JumpAhead, LeavesNoPlaceOfOtherBytesToVouchForThem) {
  restore_and_finish(kNew);
  rerun(kOld, 3);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
  b.restart();
  rerun(kOld, 3);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

TEST_P(JumpAhead, LeavesNoPlaceOfOtherBytesToFailTheRightOnes) {
  restore_and_finish(kNew);
  rerun(kNew, 7);
  EXPECT_EQ(sender->acknowledged().messages, 7);
}

TEST_P(JumpAhead, KeepsTheHistoryThatTheReceiverConfirms) {
  restore_and_finish(kOld);
  a.restart();
  const Cursor first{1, 1, a.transport->extend_digest(0, kOld)};
  EXPECT_EQ(a.open_sender(b, {.durable = true, .resume_from = first}).acknowledged(), first);
}

/// Likewise for a receiver's application. The parameter says whether the sender returns with a state.
class ReceiverJumpsAhead : public JumpAhead {
 protected:
  /// Returns the application's cursor. The sender is left down.
  Cursor restore_from_another_run() {
    begin_a_run(kOld, 5);
    senders_backup = a.host.disk().files();
    const sim::SimulatedDisk::Files backup = b.host.disk().files();
    begin_a_run(kNew, 6);
    const Cursor place = sink->stream->committed();
    a.restart();
    replace_disk(b, backup);
    b.open_sink({.durable = true, .resume_from = place});
    return place;
  }
  /// The receiver restarts, and takes these messages without a commit. Returns their ends.
  std::vector<Cursor> hand_over(ByteSpan record, size_t count) {
    b.restart();
    last_receiver = &b.open_receiver({kJumping});
    for (size_t index = 0; index < count; ++index) sender->send({record});
    std::vector<Cursor> ends;
    bed.run_until([&] {
      while (const std::optional<Message> message = last_receiver->receive()) ends.push_back(message->end);
      return ends.size() == count;
    });
    return ends;
  }

  static constexpr size_t kLongBacklog = CommitHistory::kMaxCommits + 100;
  sim::SimulatedDisk::Files senders_backup;
  ReceiveStream* last_receiver = nullptr;
};

INSTANTIATE_TEST_SUITE_P(, ReceiverJumpsAhead, testing::Bool());

TEST_P(ReceiverJumpsAhead, LeavesNoCommitOfOtherBytesOnceItsSenderShowsThatItsStateIsOld) {
  const Cursor place = restore_from_another_run();
  rerun(kNew, 3);
  EXPECT_EQ(failure_of(*sender), std::nullopt);
  GetParam() ? a.restart() : wipe(a);
  b.restart();
  b.open_sink({.durable = true, .resume_from = place});
  rerun(kOld, 3);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

TEST_P(ReceiverJumpsAhead, KeepsItsCommitsAfterAKillBeforeACommit) {
  begin_a_run(kOld, 5);
  b.restart();
  ReceiveStream& receiver = b.open_receiver({kJumping});
  sender->send({kOld});
  bed.run_for(1s);
  const Cursor place = receiver.receive().value().end;
  GetParam() ? a.restart() : wipe(a);
  b.restart();
  b.open_sink({.durable = true, .resume_from = place});
  rerun(kOld, 3);
  EXPECT_EQ(sender->acknowledged().messages, 3);
}

TEST_P(ReceiverJumpsAhead, LetsNoStateOfAnotherRunVouchForItsBytes) {
  restore_from_another_run();
  replace_disk(a, GetParam() ? senders_backup : sim::SimulatedDisk::Files{});
  rerun(kOld, 3);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

TEST_P(ReceiverJumpsAhead, LetsNoRestoredStateFailTheRightBytesOrPassOthers) {
  begin_a_run(kOld, 5);
  const std::vector<std::byte> backup = b.host.disk().files().at("73.receiver");
  begin_a_run(kNew, 6);
  const Cursor place = sink->stream->committed();
  GetParam() ? a.restart() : wipe(a);
  sim::SimulatedDisk::Files files = b.host.disk().files();
  files.at("73.receiver") = backup;
  replace_disk(b, files);
  b.open_sink({.durable = true, .resume_from = place});
  rerun(kNew, 3);
  EXPECT_EQ(failure_of(*sender), std::nullopt);
  wipe(a);
  rerun(kOld, 3);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

TEST_P(ReceiverJumpsAhead, LetsNoStateOfALongerRunVouchForItsBytes) {
  begin_a_run(kOld, 9);
  const sim::SimulatedDisk::Files backup = b.host.disk().files();
  begin_a_run(kNew, 6);
  const Cursor place = sink->stream->committed();
  GetParam() ? a.restart() : wipe(a);
  replace_disk(b, backup);
  b.open_sink({.durable = true, .resume_from = place, .seekable = true});
  rerun(kOld, 3);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

TEST_P(ReceiverJumpsAhead, KeepsNoMessageOfAnotherRunBesideLaterOnes) {
  restore_from_another_run();
  rerun(kNew, 8);
  ASSERT_EQ(sender->acknowledged().messages, 8);
  wipe(a);
  if (GetParam()) {
    b.restart();
    b.open_sink(kJumping);
  }
  rerun(kOld, 3);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

// An earlier release left those bytes of a cursor as they were.
TEST_P(ReceiverJumpsAhead, ResumesWithoutItsCommitsIfTheCursorHasNoIssuer) {
  begin_a_run(kOld, 5);
  Cursor place = hand_over(kOld, 1).back();
  place.issuer = GetParam() ? Cursor::kMaxIssuer : 0;
  wipe(a);
  b.restart();
  b.open_sink({.durable = true, .resume_from = place});
  rerun(kOld, 3);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
  rerun(kOld, 8);
  EXPECT_EQ(sender->acknowledged().messages, 8);
}

TEST_P(ReceiverJumpsAhead, KeepsItsCommitsAfterAKillFarBeyondThem) {
  for (const size_t last_used : {size_t{0}, kLongBacklog - 1}) {
    begin_a_run(kOld, 5);
    const Cursor place = hand_over(kOld, kLongBacklog)[last_used];
    GetParam() ? a.restart() : wipe(a);
    b.restart();
    b.open_sink({.durable = true, .resume_from = place});
    rerun(kOld, 3);
    EXPECT_EQ(sender->acknowledged().messages, 3) << last_used;
  }
}

TEST_P(ReceiverJumpsAhead, KeepsItsCommitsThroughManyKillsBehindABacklog) {
  for (int lives = 1; lives < 9; ++lives) {
    begin_a_run(kOld, 300);
    Cursor place = hand_over(kOld, 5000).front();
    for (int life = 1; life <= lives; ++life) {
      b.restart();
      ReceiveStream& receiver = b.open_receiver({{.durable = true, .resume_from = place}});
      bed.run_for(1s);
      if (life == lives) place = receiver.receive().value().end;
    }
    GetParam() ? a.restart() : wipe(a);
    b.restart();
    b.open_sink({.durable = true, .resume_from = place});
    rerun(kOld, 3);
    EXPECT_EQ(sender->acknowledged().messages, 3) << lives;
  }
}

TEST_P(ReceiverJumpsAhead, OpenBugForgetsItsMessagesEndsInKillsBehindABacklog) {
  begin_a_run(kOld, 0);
  const Cursor place = hand_over(kOld, 6000).at(999);
  for (int life = 0; life < 8; ++life) {
    GetParam() ? b.host.lose_power() : b.host.kill();
    b.restart();
    const ReceiveStream& receiver = b.open_receiver({{.durable = true, .resume_from = place}});
    bed.run_for(1s + (GetParam() ? kSuccessorsWait : 0s));
    EXPECT_TRUE(receiver.has_message());
  }
  b.restart();
  b.open_sink(kJumping);
  wipe(a);
  rerun(kOld, 500);
  expect_known_fault(sender->acknowledged().messages != 500, "a repeated step is not acknowledged");
  rerun(kOld, place.messages);
  EXPECT_EQ(sender->acknowledged(), place);
}

TEST_P(ReceiverJumpsAhead, OpenBugForgetsItsMessagesEndsInKillsBehindOtherBacklogs) {
  for (const int lives : {3, 8}) {
    begin_a_run(kOld, 0);
    const Cursor place = hand_over(kOld, 1000).back();
    for (int life = 0; life < lives; ++life) {
      GetParam() ? b.host.lose_power() : b.host.kill();
      b.restart();
      a.restart();
      const ReceiveStream& receiver = b.open_receiver({{.durable = true, .resume_from = place}});
      sender = &a.open_sender(b, {.durable = true, .resume_from = place});
      for (int index = 0; index < 4096; ++index) sender->send({life % 2 == 0 ? kNew : kOld});
      bed.run_for(1s + (GetParam() ? kSuccessorsWait : 0s));
      ASSERT_TRUE(receiver.has_message());
    }
    b.restart();
    b.open_sink(kJumping);
    wipe(a);
    rerun(kOld, 500);
    expect_known_fault(sender->acknowledged().messages != 500, "a repeated step is not acknowledged");
    rerun(kOld, place.messages);
    EXPECT_EQ(sender->acknowledged(), place) << lives;
  }
}

TEST_P(ReceiverJumpsAhead, ResumesIfItsFileOfEndsIsMissingOrDamaged) {
  begin_a_run(kOld, 5);
  const Cursor place = hand_over(kOld, 1).back();
  wipe(a);
  sim::SimulatedDisk::Files files = b.host.disk().files();
  files["73.ends"] = random_bytes(GetParam() ? 9000 : 0);
  replace_disk(b, files);
  b.open_sink({.durable = true, .resume_from = place});
  rerun(kOld, 8);
  EXPECT_EQ(sender->acknowledged().messages, 8);
}

TEST_P(ReceiverJumpsAhead, LetsNoBackupOfARunningReceiverVouchForItsRun) {
  const std::string first_copied = GetParam() ? "73.ends" : "73.receiver";
  const auto commit_a_batch = [this] {
    const Cursor end = hand_over(kOld, 5).back();
    last_receiver->commit(end);
    bed.run_for(1s);
  };
  begin_a_run(kOld, 0);
  rerun(kOld, 0);  // No ends are saved for a sender that can seek.
  commit_a_batch();
  const std::vector<std::byte> first_copy = b.host.disk().files().at(first_copied);
  commit_a_batch();
  sim::SimulatedDisk::Files backup = b.host.disk().files();
  backup.at(first_copied) = first_copy;
  begin_a_run(kNew, 19);
  const Cursor place = sink->stream->committed();
  wipe(a);
  replace_disk(b, backup);
  b.open_sink({.durable = true, .resume_from = place});
  rerun(kOld, 3);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

TEST_P(ReceiverJumpsAhead, TakesNoStateOfAnotherIssuerForItsOwn) {
  begin_a_run(kOld, 5);
  const std::vector<std::byte> backup = b.host.disk().files().at("73.receiver");
  begin_a_run(kNew, 6);
  const std::vector<Cursor> ends = hand_over(kNew, kLongBacklog);
  wipe(a);
  sim::SimulatedDisk::Files files = b.host.disk().files();
  files.at("73.receiver") = backup;
  replace_disk(b, files);
  b.open_sink({.durable = true, .resume_from = GetParam() ? ends.front() : ends.back()});
  rerun(kOld, 3);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

// Only the cursor's issuer tells this from a kill far beyond the last commit.
TEST_P(ReceiverJumpsAhead, LetsNoBackupFromBehindALongBacklogVouchForItsRun) {
  begin_a_run(kNew, 5);
  const Cursor place = hand_over(kNew, 1).back();
  begin_a_run(kOld, 5);
  senders_backup = a.host.disk().files();
  hand_over(kOld, kLongBacklog);
  replace_disk(a, GetParam() ? senders_backup : sim::SimulatedDisk::Files{});
  b.restart();
  b.open_sink({.durable = true, .resume_from = place});
  rerun(kOld, 3);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

TEST_P(ReceiverJumpsAhead, KeepsItsCommitsForASendersBackupFromBeforeItLostItsState) {
  begin_a_run(kOld, 2);
  senders_backup = a.host.disk().files();
  wipe(a);
  rerun(kOld, 5);
  b.restart();
  ReceiveStream& receiver = b.open_receiver({kJumping});
  sender->send({kOld});
  bed.run_for(1s);
  const Cursor place = receiver.receive().value().end;
  replace_disk(a, senders_backup);
  GetParam() ? b.host.lose_power() : b.host.kill();
  b.restart();
  b.open_sink({.durable = true, .resume_from = place});
  rerun(kOld, 4);
  EXPECT_EQ(sender->acknowledged().messages, 4);
}

}  // namespace
}  // namespace taketurns
