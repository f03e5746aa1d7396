// Streams whose state files were written by earlier releases: format 1 by `send` and `recv`, and formats 2 and 3 by
// old-state/write.py.
#include <fstream>

#include "durable/cursor_file.h"
#include "durable/digest.h"
#include "protocol/two_machines.h"

namespace taketurns {
namespace {

/// The file had three messages of 1,000 bytes. An unfinished transfer was killed after two.
class Upgrade : public testing::TestWithParam<std::string>, protected TwoMachines {
 protected:
  Upgrade() {
    for (size_t i = 0; i < source.size(); ++i) source[i] = static_cast<std::byte>(i * 7 % 251);
  }

  static void restore(Machine& machine, const std::string& role) {
    std::ifstream file(TAKETURNS_SOURCE_DIR "/tests/sim/protocol/old-state/" + GetParam() + "." + role,
                       std::ios::binary);
    std::vector<std::byte> bytes;
    for (char byte = 0; file.get(byte);) bytes.push_back(static_cast<std::byte>(byte));
    machine.host.disk().put(CursorFile::name_for("file", role), bytes);
  }
  void restore_both() {
    restore(a, "sender");
    restore(b, "receiver");
  }
  static bool had_finished() { return GetParam().ends_with("-finished"); }
  Cursor old_cursor(uint64_t messages) const {
    const size_t bytes = std::min<size_t>(messages * 1000, source.size());
    return {messages, bytes, extend_crc(0, ByteSpan(source).first(bytes)), messages == 4};
  }
  Cursor old_commit() const { return old_cursor(had_finished() ? 4 : 2); }

  void open(const StreamOptions& sending, const StreamOptions& receiving) {
    sink = &b.open_sink(receiving, "file");
    sender = &a.open_sender(b, sending, "file");
    send_rest();
  }
  void send_rest() {
    sender->show_source(0, ByteSpan(source).first(sender->queued().bytes));
    while (sender->queued().messages < 3) sender->send({ByteSpan(source).subspan(sender->queued().bytes, 1000)});
    if (!sender->queued().ended) sender->finish();
  }
  /// The stream's end, if the digest is continued from this place.
  Cursor end_after(const Cursor& place) const {
    return {4, source.size(), a.transport->extend_digest(place.digest, ByteSpan(source).subspan(place.bytes)), true};
  }
  void expect_a_refusal() {
    bed.run_for(100ms);
    ASSERT_EQ(failure_of(*sender), ErrorCode::diverged);
    EXPECT_THAT(sender->status().error->what(), testing::HasSubstr(std::to_string(old_commit().digest)));
    EXPECT_EQ(sender->acknowledged(), Cursor{});
  }
  void reopen_sender(const StreamOptions& options) {
    a.restart();
    sender = &a.open_sender(b, options, "file");
    send_rest();
  }
  void expect_whole(size_t new_messages, const Cursor& end) {
    ASSERT_TRUE(finishes(*sender, *sink));
    EXPECT_EQ(sink->messages.size(), new_messages);
    EXPECT_EQ(sender->acknowledged(), end);
    EXPECT_EQ(sink->stream->committed(), end);
  }
  void expect_the_rest() { expect_whole(had_finished() ? 0 : 1, end_after(old_commit())); }

  std::vector<std::byte> source = std::vector<std::byte>(3000);
  Sink* sink = nullptr;
  SendStream* sender = nullptr;
};

TEST_P(Upgrade, Resumes) {
  restore_both();
  open(kDurable, kDurable);
  expect_the_rest();
}

TEST_P(Upgrade, RefusesASenderThatStartsOverUntilItResumes) {
  restore_both();
  open({.durable = true, .resume_from = Cursor{}}, kDurable);
  expect_a_refusal();
  reopen_sender(kDurable);
  expect_the_rest();
}

TEST_P(Upgrade, RefusesOtherBytes) {
  restore(b, "receiver");
  source[0] ^= std::byte{1};
  open(kDurable, kDurable);
  bed.run_for(100ms);
  EXPECT_EQ(failure_of(*sender), ErrorCode::diverged);
  EXPECT_THAT(sink->messages, testing::IsEmpty());
}

TEST_P(Upgrade, ResumesWithOnlyTheReceiversState) {
  restore(b, "receiver");
  open(kDurable, kDurable);
  expect_a_refusal();
  reopen_sender({.durable = true, .resume_from = old_commit()});
  expect_the_rest();
}

TEST_P(Upgrade, ResumesWithOnlyTheSendersState) {
  accept_new_peers();
  restore(a, "sender");
  open(kDurable, {.durable = true, .resume_from = old_commit()});
  expect_the_rest();
}

TEST_P(Upgrade, ResumesWithOnlyTheApplicationsCursors) {
  a.checks_source = true;
  accept_new_peers();
  open({.durable = true, .resume_from = old_cursor(1)}, {.durable = true, .resume_from = old_commit()});
  expect_a_refusal();
  reopen_sender({.durable = true, .resume_from = old_commit()});
  expect_the_rest();
}

TEST_P(Upgrade, KeepsTheDigestOfCursorsThatAreEqual) {
  a.checks_source = true;
  accept_new_peers();
  open({.durable = true, .resume_from = old_commit()}, {.durable = true, .resume_from = old_commit()});
  expect_the_rest();
}

TEST_P(Upgrade, LetsAProgramCheckItsSourceOnceTheReceiverHasConverted) {
  restore_both();
  Cursor place = old_commit();
  place.digest = a.transport->extend_digest(0, ByteSpan(source).first(place.bytes));
  sink = &b.open_sink({.durable = true, .resume_from = place, .seekable = true}, "file");
  sender = &a.open_sender(b, kSeekable, "file");
  EXPECT_EQ(sender->peer_details().crc_bytes, place.bytes);
  bed.run_for(100ms);
  sender->show_source(0, ByteSpan(source).first(place.bytes));
  sender->seek(place);
  send_rest();
  expect_whole(had_finished() ? 0 : 1, end_after({}));
}

TEST_P(Upgrade, NeverFinishesAloneForBytesThatAreRepeated) {
  restore(a, "sender");
  reopen_sender({.durable = true, .timeout = 1s, .resume_from = Cursor{}});
  bed.run_for(2s);
  EXPECT_EQ(failure_of(*sender), ErrorCode::peer_silent);
}

TEST_P(Upgrade, NeverFinishesAlone) {
  restore(a, "sender");
  sender = &a.open_sender(b, {.durable = true, .timeout = 1s}, "file");
  send_rest();
  bed.run_for(2s);
  EXPECT_EQ(failure_of(*sender), ErrorCode::peer_silent);
}

TEST_P(Upgrade, OldStateAtOneEndDoesNotSpoilTheOthersNewState) {
  accept_new_peers();
  for (Machine* restored : {&a, &b}) {
    for (Machine* machine : {&a, &b}) machine->host.disk().replace({}), machine->restart();
    open(kDurable, kDurable);
    ASSERT_TRUE(finishes(*sender, *sink));
    const sim::SimulatedDisk::Files own = restored->host.disk().files();
    for (Machine* machine : {&a, &b}) machine->restart();
    restore(*restored, restored == &a ? "sender" : "receiver");
    open(kDurable, kDurable);
    bed.run_for(100ms);
    for (Machine* machine : {&a, &b}) machine->restart();
    restored->host.disk().replace(own);
    open({.durable = true, .resume_from = Cursor{}}, kDurable);
    EXPECT_TRUE(finishes(*sender, *sink));
  }
}

TEST_P(Upgrade, RefusesARepairThatItCannotCheck) {
  accept_new_peers();
  for (const std::optional<Cursor> start : {std::optional<Cursor>(), std::optional(Cursor{})}) {
    restore(a, "sender");
    for (int run = 0; run < 2; ++run) {  // The second reads what the first has migrated.
      open({.durable = true, .resume_from = start, .seekable = true}, kSeekable);
      bed.run_for(100ms);
      EXPECT_EQ(failure_of(*sender), ErrorCode::history_lost);
      EXPECT_THAT(sink->messages, testing::IsEmpty());
      for (Machine* machine : {&a, &b}) machine->restart();
    }
  }
}

TEST_P(Upgrade, RepairsAnEmptyReceiverIfTheApplicationChecksItsSource) {
  restore(a, "sender");
  sink = &b.open_sink(kSeekable, "file");
  SenderOptions options{kSeekable};
  options.checks_source = true;
  const std::unique_ptr<SendStream> stream = a.transport->open_sender(b.host.address(), "file", options);
  sender = stream.get();
  bed.run_for(100ms);
  sender->seek({});
  send_rest();
  expect_whole(3, end_after({}));
}

TEST_P(Upgrade, OutlivesAPowerCutAtAnyMoment) {
  for (Duration delay{}; delay < 15ms; delay += 100us) {
    restore_both();
    open(kDurable, kDurable);
    bed.run_for(delay);
    for (Machine* machine : {&a, &b}) machine->host.lose_power(), machine->restart();
    open(kDurable, kDurable);
    ASSERT_TRUE(finishes(*sender, *sink)) << to_string(delay);
    EXPECT_LE(sink->messages.size(), had_finished() ? 0 : 1);
    EXPECT_EQ(sink->stream->committed(), end_after(old_commit()));
    for (Machine* machine : {&a, &b}) machine->host.kill(), machine->restart();
  }
}

INSTANTIATE_TEST_SUITE_P(Releases, Upgrade,
                         testing::Values("20deb52-unfinished", "20deb52-finished", "1d80f44-unfinished",
                                         "1d80f44-finished", "1d80f44-then-4e64cbff-unfinished"));

/// The stream began with the fingerprint, so it loses nothing.
class UpgradeWithFingerprint : public Upgrade {};

TEST_P(UpgradeWithFingerprint, Resumes) {
  restore_both();
  open(kDurable, kDurable);
  expect_whole(had_finished() ? 0 : 1, end_after({}));
}

TEST_P(UpgradeWithFingerprint, ResumesAfterARebootAndRefusesACopyFromThenOn) {
  restore_both();
  for (int run = 0; run < 2; ++run) {
    for (Machine* machine : {&a, &b}) machine->host.lose_power(), machine->restart();
    open(kDurable, kDurable);
    ASSERT_TRUE(finishes(*sender, *sink));
  }
  a.host.disk().renew_folder();
  reopen_sender(kDurable);
  bed.run_for(100ms);
  EXPECT_EQ(failure_of(*sender), ErrorCode::fenced);
}

TEST_P(UpgradeWithFingerprint, AcknowledgesEachStepThatIsRepeated) {
  restore_both();
  for (int run = 0; run < 2; ++run) {  // The second reads what the first has migrated.
    for (Machine* machine : {&a, &b}) machine->restart();
    sink = &b.open_sink(kDurable, "file");
    sender = &a.open_sender(b, {.durable = true, .resume_from = Cursor{}}, "file");
    for (uint64_t step = 1; step <= 3; ++step) {
      sender->send({ByteSpan(source).subspan(sender->queued().bytes, 1000)});
      EXPECT_NE(bed.run_until([&] { return sender->acknowledged().messages == step; }), kForever) << run << " " << step;
    }
  }
}

TEST_P(UpgradeWithFingerprint, RefusesOtherBytes) {
  restore(b, "receiver");
  source[0] ^= std::byte{1};
  open(kDurable, {.durable = true, .accepts_new_peer = true});
  EXPECT_NE(bed.run_until([&] { return failure_of(*sender) == ErrorCode::diverged; }), kForever);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

TEST_P(UpgradeWithFingerprint, ResumesAProgramThatChecksItsSourceAndStatesNothing) {
  restore_both();
  a.source_version = "";
  sink = &b.open_sink(kDurable, "file");
  sender = &a.open_sender(b, kDurable, "file");
  ASSERT_EQ(sender->show_source(0, ByteSpan(source).first(sender->queued().bytes)), sender->queued().digest);
  send_rest();
  expect_whole(had_finished() ? 0 : 1, end_after({}));
}

INSTANTIATE_TEST_SUITE_P(Releases, UpgradeWithFingerprint,
                         testing::Values("4e64cbff-unfinished", "4e64cbff-finished", "9a5212b5-unfinished",
                                         "9a5212b5-finished", "0210fb3d-unfinished", "0210fb3d-finished"));

/// The receiver had committed two messages, and its application had saved the end of the third.
class UpgradeBeyondTheCommit : public Upgrade {};

TEST_P(UpgradeBeyondTheCommit, KeepsTheCommitsOnlyIfItsArrivalsLeadToTheCursor) {
  for (const bool is_of_another_run : {false, true}) {
    for (Machine* machine : {&a, &b}) machine->host.kill(), machine->host.disk().replace({}), machine->restart();
    restore_both();
    restore(b, "arrivals");
    const Cursor place{3, source.size(), end_after({}).digest ^ uint64_t{is_of_another_run}};
    sink = &b.open_sink({.durable = true, .resume_from = place}, "file");
    sender = &a.open_sender(b, {.durable = true, .resume_from = Cursor{}}, "file");
    sender->send({ByteSpan(source).first(1000)});
    bed.run_for(1s);
    EXPECT_EQ(sender->acknowledged().messages, is_of_another_run ? 0 : 1);
  }
}

INSTANTIATE_TEST_SUITE_P(Releases, UpgradeBeyondTheCommit, testing::Values("4e64cbff-uncommitted"));

}  // namespace
}  // namespace taketurns
