// What a sender may conclude from its saved cursor, and what it must check before it sends again.
#include "durable/commit_history.h"
#include "engine/stream_calls.h"
#include "protocol/delivered_stream.h"

namespace taketurns {
namespace {

const StreamOptions kHasty{.durable = true, .timeout = 3s, .seekable = true};
const StreamOptions kFromTheStart{.durable = true, .timeout = 3s, .resume_from = Cursor{}, .seekable = true};

class SavedEnd : public DeliveredStream {
 protected:
  SavedEnd() {
    deliver_and_finish(kHasty);
    a.restart();
    wipe(b);
  }
  void expect_no_success() {
    bed.run_for(4s);
    EXPECT_EQ(failure_of(*sender), ErrorCode::peer_silent);
  }
};

TEST_F(SavedEnd, IsNoProofWithoutAReceiver) {
  sender = &a.open_sender(b, kHasty);
  EXPECT_NEAR(to_seconds(bed.run_until([&] { return failure_of(*sender) == ErrorCode::peer_silent; })), 3, 0.01);
}

TEST_F(SavedEnd, AcknowledgesNoStepThatDiffers) {
  sender = &a.open_sender(b, kFromTheStart);
  sender->send({messages[0]});
  bed.run_for(1s);
  sender->send({messages[1]});
  bed.run_for(1s);
  sender->send({messages[3]});
  bed.run_for(10s);
  EXPECT_EQ(sender->state(), StreamState::failed);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

TEST_F(SavedEnd, AcknowledgesNoMoreStepsOnceAReceiverHasLostThem) {
  sender = &a.open_sender(b, kFromTheStart);
  sender->send({messages[0]});
  bed.run_for(1s);
  sender->send({messages[1]});
  bed.run_for(1s);
  b.open_sink(kDurable);
  bed.run_for(1s);
  EXPECT_EQ(failure_of(*sender), ErrorCode::history_lost);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

TEST_F(SavedEnd, LeavesASenderWithoutATimeoutWaitingForItsReceiver) {
  sender = &a.open_sender(b, {.durable = true, .timeout = kForever, .seekable = true, .accepts_new_peer = true});
  bed.run_for(60s);
  EXPECT_EQ(sender->state(), StreamState::opening);
  b.open_sink(kHasty);
  bed.run_for(2s);
  EXPECT_EQ(sender->seek_request(), Cursor{});
}

TEST_F(SavedEnd, IsNoProofForAnotherReceiver) {
  sender = &a.open_sender(bed.add_machine(), kHasty);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
  expect_no_success();
}

TEST_F(SavedEnd, IsNoProofOnceTheReceiverHasLostIt) {
  accept_new_peers();
  b.open_sink(kHasty);
  sender = &a.open_sender(b, kHasty);
  ASSERT_NE(bed.run_until([&] { return sender->seek_request().has_value(); }), kForever);
  a.host.lose_power();
  a.restart();
  b.restart();
  sender = &a.open_sender(b, kHasty);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
  expect_no_success();
}

TEST_F(SavedEnd, IsNoProofBesideAReceiverThatDiesBeforeItsAnswer) {
  accept_new_peers();
  b.host.disk().hang_until(bed.now() + 1h);
  b.open_sink(kHasty);
  sender = &a.open_sender(b, kHasty);
  bed.run_for(300ms);
  b.host.kill();
  expect_no_success();
}

TEST_F(SavedEnd, WaitsForASlowReceiver) {
  accept_new_peers();
  b.host.disk().hang_until(bed.now() + 2s);
  b.open_sink(kHasty);
  sender = &a.open_sender(b, kHasty);
  bed.run_for(2200ms);
  EXPECT_EQ(sender->seek_request(), Cursor{});
}

TEST_F(SavedEnd, IsNoProofForMoreEmptyMessages) {
  sender = &a.open_sender(b, kFromTheStart);
  send_all(*sender);
  sender->send({});
  sender->finish();
  expect_no_success();
}

TEST_F(SavedEnd, AcknowledgesNoBufferThatMayYetBeSent) {
  sender = &a.open_sender(b, kFromTheStart);
  const auto owner = std::make_shared<int>();
  for (const std::vector<std::byte>& message : messages) sender->send({message, owner});
  sender->finish();
  bed.run_for(2s);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
  expect_no_success();
  EXPECT_EQ(sender->acknowledged(), Cursor{});
  EXPECT_EQ(owner.use_count(), 1);
}

/// Why a finished sender's history lacks the first places of its stream.
enum class Gap : uint8_t { before_its_history, left_by_a_seek };

class LongSavedEnd : public DeliveredStream, public testing::WithParamInterface<Gap> {
 protected:
  static constexpr size_t kCount = 2 * CommitHistory::kMaxCommits;
  static constexpr std::array kRecord{std::byte{1}};

  LongSavedEnd() {
    accept_new_peers();
    sink = &b.open_sink(kHasty);
    sender = &a.open_sender(b, kHasty);
    send_until(kCount);
    if (GetParam() == Gap::left_by_a_seek) {
      bed.run_for(1s);
      wipe(a);
      sender = &a.open_sender(b, kHasty);
      bed.run_for(100ms);
      sender->seek(sender->seek_request().value());
    }
    sender->finish();
    EXPECT_TRUE(finishes(*sender, *sink));
    a.restart();
    b.restart();
    sender = &a.open_sender(b, kFromTheStart);
  }
  void send_until(size_t count) {
    while (sender->queued().messages < count && !failure_of(*sender)) sender->send({kRecord});
  }
  void send_slowly() {
    for (size_t count = 1; count <= 10; ++count) {
      send_until(count);
      bed.run_for(200ms);
    }
    ASSERT_EQ(failure_of(*sender), std::nullopt);
  }
};

INSTANTIATE_TEST_SUITE_P(, LongSavedEnd, testing::Values(Gap::before_its_history, Gap::left_by_a_seek));

TEST_P(LongSavedEnd, IsNoProofThoughAllItsMessagesAreRepeated) {
  send_slowly();
  send_until(kCount);
  sender->finish();
  bed.run_for(4s);
  EXPECT_EQ(failure_of(*sender), ErrorCode::peer_silent);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

TEST_P(LongSavedEnd, VouchesForNoChangeShortOfItsHistory) {
  sender->send(Payload::copy_of(std::array{~kRecord[0]}));
  send_slowly();
  send_until(kCount);
  EXPECT_EQ(failure_of(*sender), ErrorCode::diverged);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

TEST_P(LongSavedEnd, IsConfirmedByAReceiverThatReturnsLate) {
  send_slowly();
  b.open_sink(kHasty);
  bed.run_for(1s);
  sender->seek(sender->seek_request().value());
  bed.run_for(1s);
  EXPECT_EQ(sender->state(), StreamState::finished);
  EXPECT_TRUE(sender->peer_details().peer_heard);
}

TEST_P(LongSavedEnd, IsNoProofOnceALateReceiverHasLostIt) {
  send_slowly();
  wipe(b);
  b.open_sink(kHasty);
  bed.run_for(1s);
  sender->seek(sender->seek_request().value());  // This proves its source.
  EXPECT_EQ(sender->seek_request(), Cursor{});
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

TEST_P(LongSavedEnd, DoesNotKeepASenderThatStopsShortOfItsHistoryFromFailing) {
  bed.run_for(1s);
  sender->send({kRecord});
  EXPECT_LT(bed.run_until([&] { return failure_of(*sender) == ErrorCode::peer_silent; }), 3100ms);
}

class SavedPosition : public DeliveredStream {
 protected:
  void seek_back_to_the_start() {
    wipe(b);
    sink = &b.open_sink(kSeekable);
    bed.run_for(1s);
    sender->seek({});
  }
};

TEST_F(SavedPosition, IsNotShownOnceItIsKnownToBeLost) {
  for (const StreamOptions& options : {kDurable, kSeekable, kAccepting}) {
    wipe(a);
    wipe(b);
    deliver_all(options);
    wipe(b);
    b.open_sink(options);
    bed.run_for(1s);
    EXPECT_EQ(sender->acknowledged(), Cursor{});
  }
}

TEST_F(SavedPosition, EndsAFlushOnlyOnceAReceiverHasAnswered) {
  deliver_all(kHasty);
  for (const bool is_cut : {false, true}) {
    if (is_cut) cut_both_ways();
    a.restart();
    const SendCalls calls(a.open_sender(b, kHasty), Bytes(1), Bytes(1));
    const auto flush = [&] { return bed.run_until([&] { return calls.acknowledgement_of(calls.queued()) == true; }); };
    if (is_cut) {
      EXPECT_THROW(flush(), Error);
    } else {
      EXPECT_LT(flush(), 50ms);
    }
  }
}

TEST_F(SavedPosition, IsNotShownOnceTheReceiverHasReportedALoss) {
  deliver_all(kDurable);
  b.restart();
  b.open_sink({.durable = true, .resume_from = Cursor{}});
  bed.run_for(1s);
  EXPECT_EQ(failure_of(*sender), ErrorCode::history_lost);
  EXPECT_EQ(sender->acknowledged(), Cursor{});
  a.restart();
  EXPECT_EQ(a.open_sender(b, kDurable).acknowledged(), Cursor{});
}

TEST_F(SavedPosition, AtTheEndIsNoProofAfterAReportedLossUntilTheReceiverHasItAgain) {
  const StreamOptions options{.durable = true, .timeout = 3s};
  const auto finishes_in_a_rerun = [&](bool has_receiver) {
    a.restart();
    b.restart();
    if (has_receiver) b.open_sink(options);
    sender = &a.open_sender(b, options);
    bed.run_for(5s);
    return sender->state() == StreamState::finished;
  };
  deliver_and_finish(options);
  a.restart();
  b.restart();
  b.open_sink({.durable = true, .resume_from = Cursor{}});
  a.host.disk().hang_until(bed.now() + 300ms);
  sender = &a.open_sender(b, options);
  ASSERT_NE(bed.run_until([&] { return failure_of(*sender) == ErrorCode::history_lost; }), kForever);
  a.host.lose_power();
  EXPECT_FALSE(finishes_in_a_rerun(false));
  EXPECT_TRUE(finishes_in_a_rerun(true));
  EXPECT_FALSE(finishes_in_a_rerun(false));
}

TEST_F(SavedPosition, OfTheApplicationIsNotSoughtBackFromUnlessBothEndsAgree) {
  accept_new_peers();
  deliver_all(kDurable);
  const Cursor place = sender->acknowledged();
  wipe(a);
  wipe(b);
  b.open_sink(kDurable);
  sender = &a.open_sender(b, {.durable = true, .resume_from = place, .seekable = true});
  bed.run_for(100ms);
  EXPECT_EQ(failure_of(*sender), ErrorCode::history_lost);
}

TEST_F(SavedPosition, ThatWasNeverDeliveredIsNotShownAsAcknowledged) {
  deliver_all(kDurable);
  a.restart();
  const Cursor other{1, 1, a.transport->extend_digest(0, std::array{~messages[0][0]})};
  EXPECT_EQ(a.open_sender(b, {.durable = true, .resume_from = other}).acknowledged(), Cursor{});
  a.restart();
  const Cursor own{1, 1, a.transport->extend_digest(0, messages[0])};
  EXPECT_EQ(a.open_sender(b, {.durable = true, .resume_from = own}).acknowledged(), own);
}

TEST_F(SavedPosition, IsNotTakenForACursorThatWasQueuedWithOtherBytes) {
  deliver_all(kDurable);
  cut_both_ways();
  a.restart();
  sender = &a.open_sender(b, {.durable = true, .resume_from = Cursor{}});
  for (const std::vector<std::byte>& message : messages)
    sender->send(Payload::copy_of(random_bytes(message.size(), 1)));
  const Cursor place = sender->queued();
  a.restart();
  EXPECT_EQ(failure_of(a.open_sender(b, {.durable = true, .resume_from = place})), ErrorCode::diverged);
}

TEST_F(SavedPosition, VouchesForRepeatedStepsThatTheReceiverHasForgotten) {
  accept_new_peers();
  deliver_all(kDurable);
  const Cursor place = sink->stream->committed();
  a.restart();
  wipe(b);
  b.open_sink({.durable = true, .resume_from = place});
  sender = &a.open_sender(b, {.durable = true, .resume_from = Cursor{}});
  for (const std::vector<std::byte>& message : messages) {
    sender->send({message});
    ASSERT_NE(bed.run_until([&] { return sender->acknowledged() == sender->queued(); }), kForever);
  }
}

TEST_F(SavedPosition, GivesItsDigestToACursorThatWasReadBeforeItWasSent) {
  deliver_all(kDurable);
  sender->send({messages[2]});
  const Cursor place = sender->queued();
  ASSERT_EQ(place.digest, 0);
  send_all(*sender);
  bed.run_for(100ms);
  for (int run = 0; run < 3; ++run) {
    a.restart();
    sender = &a.open_sender(b, {.durable = true, .resume_from = place});
    bed.run_for(100ms);
  }
  send_all(*sender);
  sender->finish();
  EXPECT_TRUE(finishes(*sender, *sink));
}

TEST_F(SavedPosition, GivesNoDigestToACursorOfAnotherRun) {
  sender = &a.open_sender(b, kDurable);
  sender->send(Payload::copy_of(random_bytes(messages[2].size(), 1)));
  const Cursor place = sender->queued();
  a.restart();
  b.open_sink(kDurable);
  a.open_sender(b, kDurable).send({messages[2]});
  bed.run_for(100ms);
  a.restart();
  EXPECT_THROW(a.open_sender(b, {.durable = true, .resume_from = place}), Error);
}

TEST_F(SavedPosition, KeepsOtherBytesFromAReceiverThatIsRepaired) {
  accept_new_peers();
  for (const size_t size : {size_t{100}, messages[2].size()}) {
    wipe(a);
    wipe(b);
    deliver_all(kHasty);
    a.restart();
    sender = &a.open_sender(b, kHasty);
    seek_back_to_the_start();
    sender->send({messages[0]});
    sender->send({messages[1]});
    bed.run_for(50ms);
    EXPECT_EQ(sender->acknowledged().messages, 2);
    sender->send(Payload::copy_of(random_bytes(size, 1)));
    sender->set_flushing(true);
    bed.run_for(4s);
    EXPECT_EQ(sink->messages.size(), 2);
    // A shorter message cannot be checked, so the whole source is.
    if (const auto place = sender->seek_request()) sender->seek({place->messages, place->bytes, place->digest ^ 1});
    EXPECT_EQ(failure_of(*sender), ErrorCode::diverged);
  }
}

TEST_F(SavedPosition, ChecksARepairThatIsLongerThanItsHistory) {
  for (const bool is_changed : {false, true}) {
    wipe(a);
    wipe(b);
    constexpr uint64_t kCount = 10'000;
    b.open_sink(kSeekable);
    sender = &a.open_sender(b, kAccepting);
    for (uint64_t i = 0; i < kCount; ++i) sender->send({messages[0]});
    bed.run_for(1s);
    seek_back_to_the_start();
    sender->send(Payload::copy_of(std::array{is_changed ? ~messages[0][0] : messages[0][0]}));
    for (uint64_t i = 1; i < kCount && !failure_of(*sender); ++i) {
      sender->send({messages[0]});
      if (i % 100 == 0) bed.run_for(1ms);
    }
    bed.run_for(1s);
    EXPECT_EQ(sink->messages.size(), is_changed ? 0 : kCount);
  }
}

TEST_F(SavedPosition, IsAskedOfASenderThatFlushesBeforeItsHistoryBegins) {
  b.open_sink(kSeekable);
  sender = &a.open_sender(b, kAccepting);
  for (int i = 0; i < 10'000; ++i) sender->send({messages[0]});
  bed.run_for(1s);
  const Cursor delivered = sender->acknowledged();
  seek_back_to_the_start();
  sender->send({messages[0]});
  sender->set_flushing(true);
  bed.run_for(50ms);
  EXPECT_THAT(sink->messages, testing::IsEmpty());
  ASSERT_EQ(sender->seek_request(), delivered);
  sender->seek(delivered);
  ASSERT_EQ(sender->seek_request(), Cursor{});
  sender->seek({});
  sender->send({messages[0]});
  bed.run_for(50ms);
  EXPECT_EQ(sender->acknowledged().messages, 1);
}

TEST_F(SavedPosition, IsAskedForAlthoughTheSenderHasSoughtBefore) {
  deliver_all(kSeekable);
  wipe(a);
  sender = &a.open_sender(b, kAccepting);
  bed.run_for(100ms);
  sender->seek(sender->seek_request().value());
  for (int i = 0; i < 10'000; ++i) sender->send({messages[0]});
  bed.run_for(1s);
  seek_back_to_the_start();
  sender->send(Payload::copy_of(std::array{~messages[0][0]}));
  bed.run_for(1s);
  EXPECT_THAT(sink->messages, testing::IsEmpty());
}

// The commit is compared while the last message is still being digested.
TEST_F(SavedPosition, OfAReceiverMayFollowACommitAtAnotherBoundary) {
  accept_new_peers();
  const std::vector<std::byte> source = random_bytes(12 << 20);
  const auto send_with_first = [&](size_t length) {
    SendStream& stream = a.open_sender(b, kSeekable);
    stream.send({ByteSpan(source).first(length)});
    stream.send({ByteSpan(source).subspan(length, 30 - length)});
    stream.send({ByteSpan(source).subspan(30)});
    bed.run_for(1s);
    return &stream;
  };
  ReceiveStream& receiver = b.open_receiver({kSeekable});
  send_with_first(10);
  receiver.commit(receiver.receive().value().end);
  bed.run_for(100ms);
  wipe(a);
  const SendStream* second = send_with_first(20);
  EXPECT_EQ(failure_of(*second), std::nullopt);
  EXPECT_EQ(second->acknowledged().bytes, 10);
  a.restart();
}

TEST_F(SavedPosition, OfAReceiverIncludesTheMessagesThatWaitThere) {
  const ReceiveStream& receiver = b.open_receiver({kDurable});
  send_all(a.open_sender(b, kDurable));
  bed.run_for(50ms);
  a.restart();
  a.open_sender(b, kDurable);
  bed.run_for(50ms);
  EXPECT_TRUE(receiver.has_message());
}

}  // namespace
}  // namespace taketurns
