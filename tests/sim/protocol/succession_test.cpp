// Which of several processes and states may hold an end of a stream. faults/successions_test.cpp plays every short
// history.
#include "protocol/replacement.h"

namespace taketurns {
namespace {

using testing::HasSubstr;

class Succession : public Replacement {
 protected:
  /// It is paused before it has heard anybody, and its successor is then served.
  const SendStream& leave_a_sleeper(const StreamOptions& its_own, const StreamOptions& later) {
    const SendStream& sleeper = a.open_sender(b, its_own);
    bed.run_for(100ms);
    a.host.pause();
    bed.run_for(100ms);
    sink = &b.open_sink(its_own);
    sender = &other.open_sender(b, later);
    bed.run_for(1s);
    return sleeper;
  }
  void expect_that_the_successor_finishes() {
    bed.run_for(2s);
    send_all(*sender);
    sender->finish();
    EXPECT_TRUE(finishes(*sender, *sink));
    EXPECT_EQ(sink->messages, messages);
  }
};

TEST_F(Succession, OwnFolderNeedsNoStatementThoughThePowerFailsAtAnyMoment) {
  for (const bool is_first_start : {true, false}) {
    for (const std::vector<Machine*>& failing : {std::vector{&a}, std::vector{&b}, std::vector{&a, &b}}) {
      for (Duration delay{}; delay < 12ms; delay += 200us) {
        SCOPED_TRACE(testing::Message() << is_first_start << ' ' << failing.size() << ' ' << to_string(delay));
        is_first_start ? wipe_all() : start_afresh(kSeekable);
        for (Machine* machine : {&a, &b}) machine->restart(), open_on(*machine, kSeekable);
        for (int cut = 0; cut < 4; ++cut) {
          bed.run_for(delay);
          for (Machine* machine : failing) restart_after(Mishap::reboot, *machine), open_on(*machine, kSeekable);
        }
        deliver_more();
      }
    }
  }
}

TEST_F(Succession, OwnFolderNeedsNoHigherAttemptInAJobThatCountsAfresh) {
  for (Machine* machine : {&a, &b}) open_on(*machine, at_attempt(3, 3));
  deliver_more();
  for (Machine* machine : {&a, &b}) restart_after(Mishap::reboot, *machine), open_on(*machine, at_attempt(0, 0));
  deliver_more();
}

TEST_F(Succession, ElderStaysOutOfAJobThatCountsAfresh) {
  for (Machine* machine : {&a, &b}) open_on(*machine, at_attempt(1, 1));
  deliver_more();
  const SendStream& elder = *sender;
  a.host.pause();
  for (const uint32_t count : {2, 0}) {
    for (Machine* machine : {&other, &b}) machine->restart();
    open_on(b, at_attempt(count, count));
    sender = &other.open_sender(b, at_attempt(count, count));
    deliver_more();
  }
  a.host.resume();
  bed.run_for(1s);
  EXPECT_EQ(failure_of(elder), ErrorCode::fenced);
  deliver_more();
}

TEST_F(Succession, NoPauseOrJumpOfAClockFencesAnEndThatHasNoSuccessor) {
  for (Machine* frozen : {&a, &b}) {
    Machine& peer = frozen == &a ? b : a;
    for (const Mishap mishap : kMishaps) {
      for (const bool has_attached : {true, false}) {
        SCOPED_TRACE(testing::Message() << (frozen == &a) << static_cast<int>(mishap) << has_attached);
        const StreamOptions& options = mishap == Mishap::wipe && has_attached ? kAccepting : kSeekable;
        has_attached ? start_afresh(options) : (wipe_all(), open_on(*frozen, options));
        const sim::SimulatedDisk::Files backup = peer.host.disk().files();
        bed.run_for(100ms);
        frozen->host.jump_clock(1h);
        frozen->host.pause();
        peer.host.kill();
        bed.run_for(20s);
        restart_after(mishap, peer, backup);
        open_on(peer, options);
        bed.run_for(5s);
        frozen->host.resume();
        deliver_more();
      }
    }
  }
}

TEST_F(Succession, PairWithAttemptsEndsIfItWasFrozenForLongerThanItsTimeout) {
  a.no_rivals = b.no_rivals = false;
  for (const bool is_suspended : {false, true}) {
    for (const Duration pause : {29s, 31s}) {
      start_afresh(at_attempt(0, 0));
      for (Machine* machine : {&a, &b}) machine->host.pause();
      bed.run_for(pause);
      for (Machine* machine : {&a, &b})
        is_suspended ? machine->host.resume_from_suspension(pause) : machine->host.resume();
      if (!failure_of(*sender)) sender->send({messages[0]});
      bed.run_for(1s);
      EXPECT_EQ(sink->messages.size(), messages.size() + (pause < 30s));
      for (const Stream* end : std::array<const Stream*, 2>{sender, sink->stream.get()})
        EXPECT_EQ(failure_of(*end), pause < 30s ? std::nullopt : std::optional(ErrorCode::fenced));
    }
  }
}

TEST_F(Succession, SenderThatWakesWithoutAttemptsWaitsWhileALaterOneIsHeard) {
  const SendStream& elder = other.open_sender(b, kAccepting);
  other.host.pause();
  bed.run_for(1s);
  deliver_all(kAccepting);
  other.host.resume();
  bed.run_for(2s);
  EXPECT_EQ(elder.state(), StreamState::opening);
  deliver_more();
}

TEST_F(Succession, AcceptingReceiverServesItsSenderAgainOnAStateFromItsFormerAddress) {
  deliver_all(kAccepting);
  b.host.kill();
  for (const bool has_state : {false, true}) {
    a.restart();
    has_state ? replace_disk(other, b.host.disk().files()) : wipe(other);
    sink = &other.open_sink(kAccepting);
    sender = &a.open_sender(other, kAccepting);
    deliver_more();
  }
}

TEST_F(Succession, SenderOnAnotherFolderIsToldWhatToAddAndDisturbsNobody) {
  for (const bool is_copy : {true, false}) {
    for (const bool accepts : {true, false}) {
      start_afresh(kSeekable);
      const SendStream& holder = *sender;
      if (is_copy) replace_disk(other, a.host.disk().files());
      const SendStream& refused = other.open_sender(b, kSeekable);
      bed.run_for(100ms);
      EXPECT_EQ(failure_of(refused), ErrorCode::fenced);
      EXPECT_THAT(cause_of(refused), testing::AllOf(HasSubstr("`attempt`"), HasSubstr("`accepts_new_peer`")));
      EXPECT_LT(deliver_more(), 50ms);
      other.restart();
      sender =
          &other.open_sender(b, accepts ? kAccepting : StreamOptions{.durable = true, .seekable = true, .attempt = 1});
      deliver_more();
      bed.run_for(1s);
      EXPECT_EQ(failure_of(holder), ErrorCode::fenced);
    }
  }
}

TEST_F(Succession, SenderWhoseOwnFolderWasEmptiedIsRefused) {
  start_afresh(kSeekable);
  wipe(a);
  open_on(a, kSeekable);
  bed.run_for(100ms);
  EXPECT_EQ(failure_of(*sender), ErrorCode::fenced);
}

TEST_F(Succession, CopyIsRefusedThoughItHasTheRemovedFoldersInode) {
  start_afresh(kSeekable);
  a.host.disk().renew_folder_in_place();
  a.restart();
  open_on(a, kSeekable);
  bed.run_for(100ms);
  EXPECT_EQ(failure_of(*sender), ErrorCode::fenced);
}

TEST_F(Succession, ReceiverOnACopyIsToldWhatToAddWhileItsSenderWaits) {
  start_afresh(kSeekable);
  b.host.pause();
  replace_disk(other, b.host.disk().files());
  move_address(b, other);
  const Sink& refused = other.open_sink(kSeekable);
  bed.run_for(5s);
  EXPECT_EQ(failure_of(*refused.stream), ErrorCode::fenced);
  EXPECT_THAT(cause_of(*refused.stream), HasSubstr("`attempt`"));
  other.restart();
  other.open_sink({.durable = true, .seekable = true, .attempt = 1});
  deliver_more();
}

TEST_F(Succession, LossThatNoStatementWouldRepairIsReportedAsALoss) {
  for (const bool is_empty : {true, false}) {
    start_afresh(kDurable);
    const sim::SimulatedDisk::Files backup = b.host.disk().files();
    deliver_more();
    restart_after(is_empty ? Mishap::wipe : Mishap::restore, b, backup);
    b.host.disk().renew_folder();
    open_on(b, kDurable);
    bed.run_for(1s);
    EXPECT_EQ(failure_of(*sender), ErrorCode::history_lost) << is_empty;
    EXPECT_EQ(failure_of(*sink->stream), ErrorCode::history_lost) << is_empty;
  }
}

TEST_F(Succession, EmptyReceiverNeedsBothAnAttemptAndEitherANameOrTheCursor) {
  for (const uint32_t attempt : {0, 1}) {
    for (const std::string_view proof : {"none", "name", "cursor"}) {
      for (const bool is_reopened : {false, true}) {
        SCOPED_TRACE(testing::Message() << attempt << proof << is_reopened);
        StreamOptions options{.durable = true, .seekable = true, .receiver_name = proof == "name" ? "worker" : ""};
        start_afresh(options);
        if (is_reopened) a.restart(), open_on(a, options);
        options.attempt = attempt;
        if (proof == "cursor") options.resume_from = sink->stream->committed();
        wipe(b);
        open_on(b, options);
        if (attempt == 1 && proof != "none") {
          deliver_more();
          continue;
        }
        sender->send({messages[0]});
        bed.run_for(1s);
        EXPECT_EQ(failure_of(*sender), ErrorCode::fenced);
        EXPECT_THAT(cause_of(*sender), testing::AllOf(HasSubstr("`attempt`"), HasSubstr("`receiver_name`")));
        EXPECT_EQ(sink->stream->state(), StreamState::opening) << "it may be another worker";
        EXPECT_THAT(sink->messages, testing::IsEmpty());
      }
    }
  }
}

TEST_F(Succession, PairThatResumesAtItsCursorsOnEmptyFoldersIsNoNewStream) {
  a.checks_source = true;
  for (const auto& [senders, receivers] : {std::pair{0U, 1U}, std::pair{1U, 0U}, std::pair{1U, 1U}}) {
    start_afresh(kSeekable);
    const Cursor place = sink->stream->committed();
    wipe_all();
    open_on(a, {.durable = true, .resume_from = place, .attempt = senders});
    open_on(b, {.durable = true, .resume_from = place, .attempt = receivers});
    if (senders == receivers) {
      EXPECT_GE(deliver_more(), kSuccessorsWait);
    } else {
      bed.run_for(100ms);
      EXPECT_THAT(senders == 0 ? cause_of(*sender) : cause_of(*sink->stream), HasSubstr("`attempt`"));
    }
  }
}

TEST_F(Succession, WrongFirstReceiverIsRefusedAndKeptForItsOwnSender) {
  for (const bool is_durable : {true, false}) {
    for (const auto& [wanted, own] : {std::pair{"a", "b"}, std::pair{"a", ""}, std::pair{"", "b"}}) {
      wipe_all();
      sink = &b.open_sink({.durable = is_durable, .accepts_new_peer = true, .receiver_name = own});
      sender = &a.open_sender(b, {.durable = is_durable, .timeout = 2s, .receiver_name = wanted});
      send_all(*sender);
      bed.run_for(3s);
      EXPECT_THAT(sink->messages, testing::IsEmpty());
      EXPECT_THAT(cause_of(*sender), HasSubstr("`receiver_name`"));
      sender = &other.open_sender(b, {.durable = is_durable, .receiver_name = own});
      expect_that_the_successor_finishes();
    }
  }
}

TEST_F(Succession, AnotherStreamsReceiverAtAReusedAddressIsRefused) {
  const Sink& stranger = other.open_sink(kDurable);
  Machine& its_sender = bed.add_machine();
  its_sender.open_sender(other, kDurable);
  b.open_sink(kDurable);
  sender = &a.open_sender(b, {.durable = true, .timeout = 2s});
  bed.run_for(100ms);
  b.host.kill();
  its_sender.host.kill();
  a.restart();
  move_address(b, other);
  sender = &a.open_sender(b, {.durable = true, .timeout = 2s});
  send_all(*sender);
  bed.run_for(3s);
  EXPECT_THAT(stranger.messages, testing::IsEmpty());
  ASSERT_EQ(failure_of(*sender), ErrorCode::peer_silent);
  EXPECT_THAT(cause_of(*sender), HasSubstr("another name"));
}

// A cut looks to the predecessor as a pause does that its clocks leave out.
TEST_F(Succession, EarlierSenderIsFencedWhateverTheReceiverHasForgotten) {
  for (const Mishap mishap : kMishaps) {
    for (const bool is_frozen : {true, false}) {
      for (const bool has_attached : {true, false}) {
        SCOPED_TRACE(testing::Message() << static_cast<int>(mishap) << is_frozen << has_attached);
        has_attached ? start_afresh(at_attempt(0, 0)) : (wipe_all(), open_on(a, at_attempt(0, 0)));
        SendStream& predecessor = *sender;
        cut_off(a);
        if (is_frozen) a.host.pause();
        if (!has_attached) open_on(b, at_attempt(0, 0));
        const sim::SimulatedDisk::Files backup = b.host.disk().files();
        sender = &other.open_sender(b, at_attempt(1, 0));
        deliver_more();
        other.host.pause();
        restart_after(mishap, b, backup);
        open_on(b, at_attempt(1, 1));
        bed.filter = nullptr;
        a.host.resume();
        predecessor.send({messages[2]});
        bed.run_for(1s);
        EXPECT_EQ(failure_of(predecessor), ErrorCode::fenced);
        EXPECT_THAT(sink->messages, testing::IsEmpty());
        other.host.resume();
        deliver_more();
      }
    }
  }
}

TEST_F(Succession, EarlierReceiverIsFencedWhateverTheSenderHasForgotten) {
  for (const Mishap mishap : kMishaps) {
    SCOPED_TRACE(static_cast<int>(mishap));
    start_afresh(at_attempt(0, 0));
    b.host.pause();
    bed.run_for(300ms);  // Heartbeats wait in its socket.
    const sim::SimulatedDisk::Files backup = a.host.disk().files();
    replace_disk(other, b.host.disk().files());
    other.open_sink(at_attempt(1, 0));
    move_address(b, other);
    deliver_more();
    restart_after(mishap, a, backup);
    bed.filter = nullptr;
    open_on(a, at_attempt(1, 1));
    b.host.resume();
    bed.run_for(1s);
    EXPECT_EQ(failure_of(*sink->stream), ErrorCode::fenced);
    EXPECT_EQ(sender->state(), StreamState::opening);
    move_address(b, other);
    deliver_more();
    EXPECT_EQ(sink->messages, messages);
  }
}

TEST_F(Succession, SenderThatWakesIsFencedThoughItsSuccessorIsAwayAndNobodyCounts) {
  for (const Mishap mishap : {Mishap::none, Mishap::reboot}) {
    wipe_all();
    const SendStream& sleeper = leave_a_sleeper(kDurable, kDurable);
    other.host.pause();
    restart_after(mishap, b);
    open_on(b, kDurable);
    a.host.resume();
    bed.run_for(1s);
    EXPECT_EQ(failure_of(sleeper), ErrorCode::fenced);
    other.host.resume();
    expect_that_the_successor_finishes();
  }
}

TEST_F(Succession, SenderThatWakesDoesNotFailAnEphemeralStream) {
  leave_a_sleeper({}, {});
  a.host.resume();
  expect_that_the_successor_finishes();
}

// The restored receiver issues the same epochs again, so the old sender's prove nothing.
TEST_F(Succession, SenderFromBeforeARestoreDoesNotReplaceItsSuccessor) {
  for (const int restarts : {1, 2, 3}) {
    start_afresh(at_attempt(0, 0));
    const std::array checkpoint{a.host.disk().files(), b.host.disk().files()};
    for (int run = 0; run < restarts; ++run) a.restart(), open_on(a, at_attempt(0, 0)), bed.run_for(100ms);
    const SendStream& sleeper = *sender;
    a.host.pause();
    replace_disk(other, checkpoint[0]);
    replace_disk(b, checkpoint[1]);
    open_on(b, at_attempt(0, 0));
    sender = &other.open_sender(b, at_attempt(1, 0));
    deliver_more();
    other.host.pause();
    b.restart();
    open_on(b, at_attempt(0, 0));  // Only its state tells of the successor.
    a.host.resume();
    bed.run_for(1s);
    EXPECT_EQ(failure_of(sleeper), ErrorCode::fenced);
    other.host.resume();
    deliver_more();
  }
}

TEST_F(Succession, StandbyWithAHigherAttemptTakesOverThoughItWasOpenedFirst) {
  const Sink& standby = other.open_sink(at_attempt(1, 0));
  bed.run_for(1s);
  deliver_all(at_attempt(0, 0));
  b.host.kill();
  move_address(b, other);
  deliver_more();
  EXPECT_EQ(standby.messages.size(), messages.size() + 1);
}

TEST_F(Succession, HigherAttemptIsNotFencedByAnEpochOfAnotherHistory) {
  start_afresh(at_attempt(0, 0));
  const sim::SimulatedDisk::Files early = b.host.disk().files();
  for (int run = 0; run < 4; ++run) a.restart(), open_on(a, at_attempt(0, 0)), bed.run_for(100ms);
  const sim::SimulatedDisk::Files late = b.host.disk().files();
  a.host.kill();
  replace_disk(b, early);
  open_on(b, at_attempt(0, 0));
  sender = &other.open_sender(b, at_attempt(1, 0));
  deliver_more();
  replace_disk(b, late);
  open_on(b, at_attempt(0, 1));
  deliver_more();
}

TEST_F(Succession, SenderIsNotFencedByItsOwnNewEpochThatItNeverHeardOf) {
  for (Duration delay{}; delay < 400ms; delay += 1ms) {
    start_afresh(at_attempt(0, 0));
    const sim::SimulatedDisk::Files early = b.host.disk().files();
    for (int run = 0; run < 3; ++run) a.restart(), open_on(a, at_attempt(0, 0)), bed.run_for(50ms);
    const sim::SimulatedDisk::Files late = b.host.disk().files();
    replace_disk(b, early);
    open_on(b, at_attempt(0, 0));
    replace_disk(a, {});
    open_on(a, at_attempt(1, 0));
    deliver_more();
    replace_disk(b, late);
    open_on(b, at_attempt(0, 1));
    bed.run_for(delay);
    b.restart();
    open_on(b, at_attempt(0, 1));
    deliver_more();
  }
}

TEST_F(Succession, ReceiverUnderAnotherAddressNeedsNoStatement) {
  other.open_sink(kDurable);
  b.open_sink(kDurable);
  a.open_sender(b, kDurable);
  bed.run_for(100ms);
  a.restart();
  sender = &a.open_sender(other, kDurable);
  bed.run_for(100ms);
  EXPECT_EQ(sender->state(), StreamState::flowing);
}

TEST_F(Succession, StateFromAnotherHistoryFencesNobody) {
  accept_new_peers();
  for (Machine* restored : {&a, &b}) {
    for (int run = 0; run < 4; ++run) {
      for (Machine* machine : {&a, &b}) machine->restart(), open_on(*machine, kDurable);
      bed.run_for(100ms);
    }
    const sim::SimulatedDisk::Files backup = restored->host.disk().files();
    for (Machine* machine : {&a, &b}) wipe(*machine), open_on(*machine, kDurable);
    bed.run_for(100ms);
    replace_disk(*restored, backup);
    open_on(*restored, kDurable);
    bed.run_for(1s);
    EXPECT_EQ(sender->state(), StreamState::flowing);
    EXPECT_EQ(sink->stream->state(), StreamState::flowing);
  }
}

// A finished receiver cannot fail, so it goes on answering.
TEST_F(Succession, FinishedReceiverThatWasReplacedKeepsNoSenderWaitingForEver) {
  deliver_and_finish(at_attempt(0, 0));
  a.restart();
  StreamOptions hasty = at_attempt(1, 1);
  hasty.timeout = 3s;
  open_on(a, hasty);
  bed.run_for(4s);
  EXPECT_EQ(failure_of(*sender), ErrorCode::peer_silent);
}

/// No packet of the successors reaches either old end. Only the folder that they share tells of them.
class ReplacedPair : public Replacement {
 protected:
  ReplacedPair() {
    receiver_ = &b.open_receiver({options_});
    predecessor_ = &a.open_sender(b, options_);
    send_all(*predecessor_);
    bed.run_for(100ms);
  }
  Duration start_successors() {
    sink = &other.open_sink(options_);
    sender = &bed.add_machine().open_sender(other, options_);
    return deliver_more();
  }

  const StreamOptions options_{.durable = true, .seekable = true, .attempts_folder = "/shared"};
  ReceiveStream* receiver_ = nullptr;
  SendStream* predecessor_ = nullptr;
};

TEST_F(ReplacedPair, ThatRunsOnHasEndedBeforeItsSuccessorsDeliver) {
  ASSERT_TRUE(receiver_->has_message());
  start_successors();
  EXPECT_EQ(failure_of(*receiver_), ErrorCode::fenced);
  EXPECT_FALSE(receiver_->has_message());
}

TEST_F(ReplacedPair, ThatWakesHandsNothingOver) {
  for (Machine* machine : {&a, &b}) machine->host.pause();
  start_successors();
  for (Machine* machine : {&a, &b}) machine->host.resume();
  EXPECT_EQ(bed.run_until([&] { return receiver_->has_message(); }), kForever);
  EXPECT_EQ(failure_of(*receiver_), ErrorCode::fenced);
}

TEST_F(ReplacedPair, WhosePauseIsHiddenAcknowledgesNothing) {
  for (Machine* machine : {&a, &b}) machine->host.pause();
  const Duration pause = start_successors();
  for (Machine* machine : {&a, &b}) machine->host.disk().hide_time(pause), machine->host.resume_from_suspension(pause);
  receiver_->commit(receiver_->receive().value().end);
  bed.run_for(1s);
  EXPECT_EQ(failure_of(*receiver_), ErrorCode::fenced);
  EXPECT_EQ(receiver_->committed(), Cursor{});
  EXPECT_EQ(predecessor_->acknowledged(), Cursor{});
}

TEST_F(ReplacedPair, IsNotEndedByAnOpeningThatIsRefusedOrIsForAnotherWorker) {
  EXPECT_THROW(b.open_receiver({options_}), Error);
  EXPECT_THROW(a.open_sender(b, options_), Error);
  other.open_receiver({{.durable = true, .attempts_folder = "/shared", .receiver_name = "another"}});
  bed.run_for(5s);
  EXPECT_EQ(bed.run_until([&] { return !receiver_->has_message(); }, 20s), kForever);
  receiver_->commit(receiver_->receive().value().end);
  bed.run_for(100ms);
  EXPECT_EQ(predecessor_->acknowledged().messages, 1);
}

}  // namespace
}  // namespace taketurns
