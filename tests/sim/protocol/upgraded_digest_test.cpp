// Streams that began with the CRC of state format 1 for a digest, and carry records that end in that same CRC.
#include <fmt/format.h>

#include "durable/cursor_file.h"
#include "durable/digest.h"
#include "durable/lease.h"
#include "protocol/delivered_stream.h"
#include "support/known_fault.h"

namespace taketurns {
namespace {

class UpgradedDigest : public DeliveredStream {
 protected:
  static constexpr size_t kRecordSize = 64;
  static constexpr uint64_t kOld = 2;  // So many records were delivered before the upgrade.

  static std::vector<std::byte> record(uint64_t seed) {
    std::vector<std::byte> bytes = random_bytes(kRecordSize - sizeof(uint64_t), seed);
    const uint64_t crc = extend_crc(0, bytes);
    std::ranges::copy(std::as_bytes(std::span(&crc, 1)), std::back_inserter(bytes));
    return bytes;
  }
  std::vector<std::byte> first(uint64_t count) const {
    std::vector<std::byte> bytes;
    for (uint64_t i = 0; i < count; ++i) std::ranges::copy(record(i == changed ? ~i : i), std::back_inserter(bytes));
    return bytes;
  }
  Cursor crc_at(uint64_t count) const { return {count, count * kRecordSize, extend_crc(0, first(count))}; }
  Cursor own_cursor(uint64_t count) const {
    return {count, count * kRecordSize, a.transport->extend_digest(0, first(count))};
  }

  /// The cursor of a stream that was upgraded after `old` records.
  Cursor continued(uint64_t count, uint64_t old = kOld) const {
    const std::vector<std::byte> bytes = first(count);
    return {count, bytes.size(),
            a.transport->extend_digest(crc_at(old).digest, ByteSpan(bytes).subspan(old * kRecordSize))};
  }

  void reopen_sender(const Machine& peer, StreamOptions options, std::optional<Cursor> place) {
    a.restart();
    options.resume_from = place;
    sender = &a.open_sender(peer, options);
  }
  /// If neither end has a state, nothing else can vouch for a cursor that continues a CRC.
  void reopen_checked_sender(const StreamOptions& options, const Cursor& place) {
    a.checks_source = true;
    reopen_sender(b, options, place);
    a.checks_source = false;
  }
  /// No version is on record for the bytes of an earlier release. A change is left for the later checks to find.
  void show_source() {
    const uint64_t later = std::exchange(changed, UINT64_MAX);
    const Cursor place = sender->seek_request().value_or(sender->queued());
    sender->show_source(0, first(place.messages - place.ended));
    changed = later;
  }
  void send_until(uint64_t count) {
    bed.run_for(kSuccessorsWait + 50ms);
    if (shows_source) show_source();
    if (sender->seek_request()) sender->seek(own_cursor(sender->seek_request()->messages));
    const std::vector<std::byte> bytes = first(count);
    while (sender->queued().messages < count && !failure_of(*sender)) {
      sender->send(Payload::copy_of(ByteSpan(bytes).subspan(sender->queued().bytes, kRecordSize)));
      bed.run_for(10ms);
    }
    bed.run_for(100ms);
  }
  void upgrade_and_deliver(uint64_t count, StreamOptions options = kDurable) {
    options.resume_from = crc_at(kOld);
    options.accepts_new_peer = true;  // The folders are empty.
    sink = &b.open_sink(options);
    reopen_checked_sender(options, crc_at(kOld));
    send_until(count);
    ASSERT_EQ(sender->acknowledged(), continued(count));
  }
  void restart_receiver(const StreamOptions& options = kDurable) {
    b.restart();
    sink = &b.open_sink(options);
  }
  static Cursor small_crc() {
    Cursor small;
    while (small.messages <= kOld || small.digest >= kFingerprintLimit)
      small = {small.messages + 1, small.bytes + kRecordSize, extend_crc(small.digest, record(small.messages))};
    return small;
  }
  /// Only the sender fails, and its error says where to go on.
  void expect_a_referral_to(const Cursor& place) {
    ASSERT_EQ(failure_of(*sender), ErrorCode::diverged);
    EXPECT_THAT(
        sender->status().error->what(),
        testing::HasSubstr(fmt::format("messages {}, bytes {}, digest {}", place.messages, place.bytes, place.digest)));
    EXPECT_EQ(failure_of(*sink->stream), std::nullopt);
  }
  bool resumes_at(const Cursor& place) {
    const std::vector<std::byte> bytes = first(place.messages + 1);
    sink = &b.open_sink({.durable = true, .resume_from = place}, "s");
    sender = &a.open_sender(b, {.durable = true, .resume_from = Cursor{}}, "s");
    for (size_t at = 0; at < bytes.size(); at += kRecordSize)
      sender->send(Payload::copy_of(ByteSpan(bytes).subspan(at, kRecordSize)));
    bed.run_for(1s);
    return sender->acknowledged().bytes == bytes.size();
  }
  void put_old_state(Machine& machine, std::string_view role, const Cursor& cursor) {
    CursorFile file(&machine.host.disk(), CursorFile::name_for("s", role), [](const std::optional<Error>&) {});
    file.save({.cursor = cursor, .highest_epoch = 1, .peer_epoch = 1, .crc_bytes = cursor.bytes});
    bed.run_for(1s);
  }

  uint64_t changed = UINT64_MAX;
  bool shows_source = true;
};

TEST_F(UpgradedDigest, SenderThatRepeatsAChangedRecordDiverges) {
  for (const uint64_t start : {2, 4}) {
    changed = UINT64_MAX;
    wipe(a);
    wipe(b);
    upgrade_and_deliver(8);
    restart_receiver();
    reopen_sender(b, kDurable, continued(start));
    send_until(8);
    ASSERT_EQ(sender->acknowledged(), continued(8));
    changed = 5;
    reopen_sender(b, kDurable, continued(start));
    send_until(8);
    EXPECT_EQ(failure_of(*sender), ErrorCode::diverged) << start;
    EXPECT_LE(sender->acknowledged().messages, changed);
  }
}

TEST_F(UpgradedDigest, ReceiverAloneKnowsOfAChangedRecord) {
  accept_new_peers();
  upgrade_and_deliver(8);
  restart_receiver();
  wipe(a);
  changed = kOld;
  reopen_sender(b, kDurable, crc_at(kOld));
  send_until(kOld + 1);
  EXPECT_EQ(failure_of(*sender), ErrorCode::diverged);
}

TEST_F(UpgradedDigest, SenderOnAnEmptyDiskIsCheckedFromItsCheckpoint) {
  accept_new_peers();
  upgrade_and_deliver(8);
  for (const bool is_changed : {false, true}) {
    wipe(a);
    if (is_changed) changed = 7;
    reopen_sender(b, kDurable, continued(5));
    send_until(8);
    EXPECT_EQ(failure_of(*sender), is_changed ? std::optional(ErrorCode::diverged) : std::nullopt);
  }
}

TEST_F(UpgradedDigest, ReceiverThatResumesBeyondItsCommitKnowsOfAChangedRecord) {
  for (const bool is_changed : {false, true}) {
    changed = UINT64_MAX;
    wipe(a);
    wipe(b);
    upgrade_and_deliver(4);
    b.restart();
    ReceiveStream& receiver = b.open_receiver({{.durable = true, .resume_from = continued(4)}});
    const std::vector<std::byte> bytes = first(7);
    for (size_t i = 4; i < 7; ++i)
      sender->send(Payload::copy_of(ByteSpan(bytes).subspan(i * kRecordSize, kRecordSize)));
    for (int taken = 0; taken < 2; ++taken) {
      ASSERT_NE(bed.run_until([&] { return receiver.receive().has_value(); }), kForever);
    }
    b.host.kill();
    b.host.disk().lose_power();
    const Cursor place = continued(6);
    if (is_changed) changed = 4;
    reopen_sender(b, kDurable, continued(4));
    restart_receiver({.durable = true, .resume_from = place});
    send_until(8);
    EXPECT_EQ(failure_of(*sender), is_changed ? std::optional(ErrorCode::diverged) : std::nullopt);
    EXPECT_EQ(sender->acknowledged(), continued(is_changed ? 4 : 8));
  }
}

TEST_F(UpgradedDigest, ReceiverWhoseDiskHangsFails) {
  upgrade_and_deliver(4);
  b.host.disk().hang_until(bed.now() + 1h);
  send_until(5);
  bed.run_for(1s);
  EXPECT_THAT(sender->status().stall_cause, testing::HasSubstr("disk"));
  bed.run_for(30s);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::storage);
}

TEST_F(UpgradedDigest, SenderThatChangesItsKindOfDigestStillDetectsALoss) {
  for (const bool restarts : {false, true}) {
    wipe(a);
    wipe(b);
    const Cursor converted = own_cursor(4);
    upgrade_and_deliver(4);
    restart_receiver({.durable = true, .resume_from = converted});
    reopen_sender(b, kDurable, Cursor{});
    bed.run_for(100ms);
    wipe(b);
    if (restarts) reopen_sender(b, kDurable, Cursor{});
    b.open_sink(kDurable);
    bed.run_for(1s);
    EXPECT_EQ(failure_of(*sender), ErrorCode::history_lost) << restarts;
  }
}

TEST_F(UpgradedDigest, SenderAloneKeepsAChangedRecordOutOfARepair) {
  accept_new_peers();
  upgrade_and_deliver(8, kSeekable);
  wipe(b);
  sink = &b.open_sink({.durable = true, .resume_from = crc_at(kOld), .seekable = true});
  changed = 5;
  reopen_sender(b, kSeekable, std::nullopt);
  bed.run_for(50ms);
  sender->seek(crc_at(kOld));
  const std::vector<std::byte> bytes = first(8);
  for (size_t i = kOld; i < 8 && !failure_of(*sender); ++i)
    sender->send({ByteSpan(bytes).subspan(i * kRecordSize, kRecordSize)});
  bed.run_for(kSuccessorsWait + 1s);
  EXPECT_EQ(failure_of(*sender), ErrorCode::diverged);
  EXPECT_LE(sink->messages.size(), changed);
}

TEST_F(UpgradedDigest, EmptyReceiverIsRepairedOnlyOnceTheSendersStateIsRemoved) {
  accept_new_peers();
  upgrade_and_deliver(8, kAccepting);
  reopen_sender(b, kAccepting, std::nullopt);
  send_until(8);
  changed = 1;
  wipe(b);
  sink = &b.open_sink(kSeekable);
  send_until(8);
  EXPECT_EQ(failure_of(*sender), ErrorCode::history_lost);
  EXPECT_THAT(sink->messages, testing::IsEmpty());
  wipe(a);
  restart_receiver(kSeekable);
  reopen_sender(b, kSeekable, std::nullopt);
  send_until(8);
  EXPECT_EQ(sender->acknowledged(), own_cursor(8));
  EXPECT_EQ(sender->peer_details().crc_bytes, 0);
}

TEST_F(UpgradedDigest, SameRecordsPassWhicheverStatesAreLost) {
  shows_source = false;
  accept_new_peers();
  uint64_t count = 4;
  upgrade_and_deliver(count);
  for (const int lost : {1, 2, 3, 0, 2, 1}) {
    if (lost & 1) wipe(a);
    if (lost & 2) wipe(b);
    restart_receiver({.durable = true, .resume_from = continued(count)});
    a.checks_source = lost == 3;
    reopen_sender(b, kDurable, continued(kOld + lost));
    send_until(count += 2);
    ASSERT_EQ(sender->acknowledged(), continued(count)) << lost;
  }
}

TEST_F(UpgradedDigest, ProgramFollowsEachCursor) {
  accept_new_peers();
  constexpr uint64_t kCount = 20'000;
  ReceiveStream& receiver = b.open_receiver({{.durable = true, .resume_from = crc_at(kOld)}});
  reopen_checked_sender(kDurable, crc_at(kOld));
  for (uint64_t i = 0; i < kCount; ++i) sender->send(Payload::copy_of(random_bytes(8, i)));
  for (Cursor place = receiver.committed(); place.messages < kCount;) {
    ASSERT_NE(bed.run_until([&] { return receiver.has_message(); }), kForever);
    const Message message = receiver.receive().value();
    ASSERT_EQ(b.transport->extend_digest(place.digest, message.payload.bytes), message.end.digest);
    place = message.end;
  }
  bed.run_for(100ms);
}

TEST_F(UpgradedDigest, SenderThatChecksItsSourceServesAnOldAndANewReceiverInTurn) {
  accept_new_peers();
  Machine& other = bed.add_machine();
  upgrade_and_deliver(4, kSeekable);
  wipe(a);
  uint64_t count = 4;
  for (const std::optional<Cursor> start : {std::optional<Cursor>(), std::optional(Cursor{})}) {
    for (Machine* receiver : {&other, &b}) {
      receiver->restart();
      receiver->open_sink(kSeekable);
      a.restart();
      SenderOptions options = a.with_version({.durable = true, .resume_from = start, .seekable = true});
      options.checks_source = true;
      const std::unique_ptr<SendStream> stream = a.transport->open_sender(receiver->host.address(), "s", options);
      sender = stream.get();
      bed.run_for(50ms);
      if (receiver == &b) sender->seek(continued(sender->seek_request().value().messages));
      send_until(count += 2);
      ASSERT_EQ(sender->acknowledged().messages, count);
    }
  }
}

TEST_F(UpgradedDigest, NoRecordFromBeforeTheUpgradeIsAcknowledgedAgain) {
  for (int variant = 0; variant < 16; ++variant) {
    changed = UINT64_MAX;
    wipe(a);
    wipe(b);
    const StreamOptions options{.durable = true, .seekable = (variant & 1) != 0, .accepts_new_peer = true};
    upgrade_and_deliver(4, options);
    if (variant & 2) wipe(a);
    if (variant & 4) changed = 1;
    reopen_sender(b, options, crc_at(variant / 8));
    send_until(6);
    expect_a_referral_to(continued(4));
    EXPECT_EQ(sender->acknowledged(), Cursor{}) << variant;
    reopen_sender(b, options, continued(4));
    send_until(6);
    EXPECT_EQ(sender->acknowledged(), continued(6)) << variant;
  }
}

TEST_F(UpgradedDigest, SenderThatWasKilledBehindItsReceiverResumesThereWhenItIsReopened) {
  for (const StreamOptions& options : {kDurable, kSeekable}) {
    for (const Cursor& place : {crc_at(4), small_crc()}) {
      for (const uint64_t acknowledged : {uint64_t{0}, kOld}) {
        wipe(a);
        wipe(b);
        put_old_state(a, "sender", crc_at(acknowledged));
        put_old_state(b, "receiver", place);
        restart_receiver(options);
        reopen_sender(b, options, std::nullopt);
        send_until(6);
        expect_a_referral_to(place);
        EXPECT_LE(sender->acknowledged().messages, acknowledged);
        a.host.lose_power();
        reopen_sender(b, options, std::nullopt);
        ASSERT_EQ(sender->queued(), place);
        send_until(place.messages + 2);
        EXPECT_EQ(sender->acknowledged(), continued(place.messages + 2, place.messages));
        EXPECT_EQ(sink->messages.size(), 2);
      }
    }
  }
}

TEST_F(UpgradedDigest, SenderThatStartsOverAndMeetsNobodyKeepsItsSavedCursor) {
  upgrade_and_deliver(4);
  b.restart();
  reopen_sender(b, kDurable, Cursor{});
  bed.run_for(40s);
  reopen_sender(b, kDurable, std::nullopt);
  EXPECT_EQ(sender->queued(), continued(4));
}

TEST_F(UpgradedDigest, SenderOnAnEmptyDiskNeverTakesTheReceiversPlaceByItself) {
  put_old_state(b, "receiver", crc_at(4));
  for (const StreamOptions& options : {kSeekable, kDurable, kSeekable}) {
    restart_receiver(options);
    reopen_sender(b, options, std::nullopt);
    EXPECT_EQ(sender->queued(), Cursor{});
    send_until(6);
    expect_a_referral_to(crc_at(4));
  }
}

TEST_F(UpgradedDigest, ReceiverThatConvertsItsCursorKnowsOfAChangeInTheOldRecords) {
  for (const bool is_changed : {false, true}) {
    changed = UINT64_MAX;
    wipe(a);
    wipe(b);
    const Cursor converted = own_cursor(4);
    upgrade_and_deliver(4);
    restart_receiver({.durable = true, .resume_from = converted});
    if (is_changed) changed = 0;
    for (const uint64_t count : {6, 8}) {
      reopen_sender(b, kDurable, Cursor{});
      send_until(count);
      EXPECT_EQ(failure_of(*sender), is_changed ? std::optional(ErrorCode::diverged) : std::nullopt);
      EXPECT_EQ(sink->stream->committed().messages, is_changed ? 4 : count);
      restart_receiver();
    }
  }
}

TEST_F(UpgradedDigest, ConvertedReceiverResumesOnAStateFromBeforeItsConversion) {
  accept_new_peers();
  const Cursor converted = own_cursor(4);
  const Cursor later = own_cursor(6);
  const Cursor last = own_cursor(8);
  upgrade_and_deliver(4);
  const sim::SimulatedDisk::Files backup = b.host.disk().files();
  restart_receiver({.durable = true, .resume_from = converted});
  reopen_sender(b, kDurable, Cursor{});
  send_until(6);
  replace_disk(b, backup);
  restart_receiver({.durable = true, .resume_from = later});
  bed.run_for(1s);
  send_until(8);
  EXPECT_EQ(sender->acknowledged(), last);
  restart_receiver();
  reopen_sender(b, kDurable, Cursor{});
  send_until(10);
  EXPECT_EQ(sender->acknowledged().messages, 10);
}

// Such a CRC looks like a fingerprint, so the first error cannot say where to go on.
TEST_F(UpgradedDigest, SmallCrcBeyondTheCommitResumesOnceTheSenderIsOpenedThere) {
  const Cursor place = small_crc();
  for (const uint64_t committed : {uint64_t{0}, kOld}) {
    for (const bool sender_has_state : {false, true}) {
      wipe(a);
      wipe(b);
      if (sender_has_state) put_old_state(a, "sender", crc_at(committed));
      put_old_state(b, "receiver", crc_at(committed));
      const bool has_resumed = resumes_at(place);
      expect_known_fault(!has_resumed, "the first try fails although no byte differs");
      if (has_resumed) continue;
      EXPECT_EQ(failure_of(*sender), ErrorCode::diverged);
      EXPECT_EQ(sender->acknowledged(), Cursor{});
      restart_receiver({.durable = true, .resume_from = place});
      reopen_checked_sender(kDurable, place);
      send_until(place.messages + 1);
      EXPECT_EQ(sender->acknowledged(), continued(place.messages + 1, place.messages));
      EXPECT_EQ(sink->messages.size(), 1);
    }
  }
}

TEST_F(UpgradedDigest, SmallCrcResumesThoughBothStatesAreLost) {
  accept_new_peers();
  const Cursor place = small_crc();
  restart_receiver({.durable = true, .resume_from = place});
  reopen_checked_sender(kDurable, place);
  send_until(place.messages + 1);
  EXPECT_EQ(sender->acknowledged(), continued(place.messages + 1, place.messages));
}

TEST_F(UpgradedDigest, FingerprintResumesOnAnOldStateWithoutBytesThoughTheSenderHasLostItsState) {
  put_old_state(b, "receiver", {});
  EXPECT_TRUE(resumes_at(own_cursor(4)));
  EXPECT_EQ(sender->acknowledged(), own_cursor(5));
}

TEST_F(UpgradedDigest, FingerprintResumesOnOldStatesThatShowNoKind) {
  for (const uint64_t committed : {uint64_t{0}, kOld}) {
    for (const bool is_changed : {false, true}) {
      wipe(a);
      wipe(b);
      changed = UINT64_MAX;
      const std::array cursors{own_cursor(4), own_cursor(5)};
      put_old_state(a, "sender", {});
      put_old_state(b, "receiver", crc_at(committed));
      if (is_changed) changed = 3;
      EXPECT_EQ(resumes_at(cursors[0]), !is_changed) << committed;
      if (is_changed) continue;
      EXPECT_EQ(sender->acknowledged(), cursors[1]);
      a.restart();
      b.restart();
      EXPECT_TRUE(resumes_at(cursors[1])) << committed;
    }
  }
}

TEST_F(UpgradedDigest, SendersFingerprintResumesOnAnOldStateThoughItsReceiverIsFurtherOn) {
  accept_new_peers();
  for (int variant = 0; variant < 16; ++variant) {
    const Cursor old = crc_at(variant & 1 ? kOld : 0);
    const bool is_seekable = variant & 2;
    const bool is_changed = variant & 4;
    wipe(a);
    wipe(b);
    changed = UINT64_MAX;
    const std::array cursors{own_cursor(4), own_cursor(6), own_cursor(8)};
    put_old_state(a, "sender", old);
    if (variant & 8) put_old_state(b, "receiver", old);
    if (is_changed) changed = 5;
    const std::vector<std::byte> bytes = first(8);
    sink = &b.open_sink({.durable = true, .resume_from = cursors[1], .seekable = is_seekable});
    sender = &a.open_sender(b, {.durable = true, .resume_from = cursors[0], .seekable = is_seekable});
    ASSERT_EQ(own_cursor(4), cursors[0]);
    show_source();
    for (size_t at = cursors[0].bytes; at < bytes.size(); at += kRecordSize)
      sender->send(Payload::copy_of(ByteSpan(bytes).subspan(at, kRecordSize)));
    bed.run_for(kSuccessorsWait + 1s);
    EXPECT_EQ(failure_of(*sender), is_changed ? std::optional(ErrorCode::diverged) : std::nullopt) << variant;
    EXPECT_EQ(sender->acknowledged() == cursors[2], !is_changed) << variant;
    EXPECT_EQ(sink->messages.size(), is_changed ? 0 : 2) << variant;
  }
}

TEST_F(UpgradedDigest, SeekShowsThatACursorOnAnOldStateIsAFingerprint) {
  const std::array cursors{own_cursor(4), own_cursor(6)};
  put_old_state(a, "sender", {});
  put_old_state(b, "receiver", {});
  b.open_sink({.durable = true, .resume_from = cursors[0], .seekable = true}, "s");
  sender = &a.open_sender(b, kSeekable, "s");
  send_until(6);
  EXPECT_EQ(sender->acknowledged(), cursors[1]);
}

TEST_F(UpgradedDigest, SenderThatIsKilledWithItsOldCursorAfterAConversionSeeks) {
  for (const uint64_t changed_record : {UINT64_MAX, uint64_t{0}, uint64_t{5}}) {
    changed = UINT64_MAX;
    wipe(a);
    wipe(b);
    const Cursor converted = own_cursor(4);
    upgrade_and_deliver(4, kSeekable);
    restart_receiver({.durable = true, .resume_from = converted, .seekable = true});
    reopen_sender(b, kSeekable, crc_at(4));
    send_until(6);
    ASSERT_EQ(sender->acknowledged().messages, 6);
    reopen_sender(b, kSeekable, crc_at(4));
    changed = changed_record;
    send_until(8);
    const bool is_changed = changed != UINT64_MAX;
    EXPECT_EQ(failure_of(*sender), is_changed ? std::optional(ErrorCode::diverged) : std::nullopt);
    EXPECT_EQ(sink->stream->committed().messages, is_changed ? 6 : 8);
  }
}

TEST_F(UpgradedDigest, SendersCrcResumesAStreamThatWasBegunAgainWithTheFingerprint) {
  sink = &b.open_sink(kSeekable);
  reopen_sender(b, kSeekable, Cursor{});
  send_until(6);
  reopen_sender(b, kSeekable, crc_at(4));
  send_until(8);
  EXPECT_EQ(sender->acknowledged(), own_cursor(8));
}

TEST_F(UpgradedDigest, ReceiverThatIsRestoredToBeforeItsConversionIsNotRepaired) {
  for (const bool is_changed : {false, true}) {
    changed = UINT64_MAX;
    wipe(a);
    wipe(b);
    const Cursor converted = own_cursor(4);
    upgrade_and_deliver(4, kSeekable);
    const sim::SimulatedDisk::Files backup = b.host.disk().files();
    restart_receiver({.durable = true, .resume_from = converted, .seekable = true});
    reopen_sender(b, kSeekable, crc_at(4));
    send_until(6);
    reopen_sender(b, kAccepting, crc_at(4));
    bed.run_for(100ms);
    ASSERT_EQ(sender->seek_request(), own_cursor(6));
    replace_disk(b, backup);
    restart_receiver(kSeekable);
    bed.run_for(1s);
    if (is_changed) changed = 5;
    show_source();
    sender->seek(own_cursor(6));
    EXPECT_EQ(failure_of(*sender), is_changed ? ErrorCode::diverged : ErrorCode::history_lost);
    EXPECT_EQ(sender->acknowledged(), Cursor{});
    EXPECT_THAT(sink->messages, testing::IsEmpty());
  }
}

TEST_F(UpgradedDigest, SenderWithACrcThatCannotSeekIsReferredToTheReceiversFingerprint) {
  sink = &b.open_sink(kDurable);
  reopen_sender(b, kDurable, Cursor{});
  send_until(6);
  reopen_sender(b, kDurable, crc_at(4));
  send_until(8);
  expect_a_referral_to(own_cursor(6));
}

}  // namespace
}  // namespace taketurns
