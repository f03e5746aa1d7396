// What becomes of an end that was frozen while its peer restarted, and how long a successor waits. Where a state is
// lost, most ends accept new peers, so that nothing but the lease stops them.
#include "protocol/delivered_stream.h"
#include "support/known_fault.h"

namespace taketurns {
namespace {

enum class StateLoss : uint8_t { none, reboot, restore, wipe };
constexpr std::array kLosses{StateLoss::none, StateLoss::reboot, StateLoss::restore, StateLoss::wipe};

class Lease : public DeliveredStream {
 protected:
  void start_afresh(const StreamOptions& options = kAccepting) {
    bed.filter = nullptr;
    for (Machine* machine : {&a, &b, &other}) wipe(*machine);
    deliver_all(options);
  }
  static void restart_after(StateLoss loss, Machine& machine, const sim::SimulatedDisk::Files& backup) {
    if (loss == StateLoss::restore) return replace_disk(machine, backup);
    if (loss == StateLoss::reboot) machine.host.lose_power();
    loss == StateLoss::wipe ? wipe(machine) : machine.restart();
  }
  /// Has the sender catch up, and returns how long it takes until one more message is acknowledged.
  Duration deliver_more() {
    const uint64_t wanted = std::max<uint64_t>(sender->queued().messages, messages.size()) + 1;
    const Duration time = bed.run_until(
        [&] {
          if (sender->state() == StreamState::failed) return true;
          if (const std::optional<Cursor> place = sender->seek_request()) sender->seek(*place);
          while (sender->queued().messages < wanted)
            sender->send({messages[sender->queued().messages % messages.size()]});
          return sender->acknowledged().messages == wanted;
        },
        10s);
    EXPECT_EQ(sender->acknowledged().messages, wanted) << (failure_of(*sender) ? sender->status().error->what() : "");
    return time;
  }
  /// Returns that sender, and the receiver's state from before its successor. The cut lasts.
  std::pair<const SendStream*, sim::SimulatedDisk::Files> replace_a_sender_that_is_cut_off(bool has_attached) {
    bed.filter = nullptr;
    for (Machine* machine : {&a, &b, &other}) wipe(*machine);
    has_attached ? deliver_all(kAccepting) : void(b.open_sink(kAccepting));
    bed.filter = [this](const sim::Datagram& packet) { return packet.from != a.host.id() && packet.to != a.host.id(); };
    const SendStream* predecessor = has_attached ? sender : &a.open_sender(b, kAccepting);
    bed.run_for(1s);
    const sim::SimulatedDisk::Files backup = b.host.disk().files();
    sender = &other.open_sender(b, kAccepting);
    deliver_more();
    return {predecessor, backup};
  }

  Machine& other = bed.add_machine();
};

// Each step follows the last at once, so the sleeper is frozen for as short a time as can be.
TEST_F(Lease, SenderThatWakesIsFencedWhateverTheReceiverHasForgotten) {
  for (const StateLoss loss : kLosses) {
    for (const Duration backup_after : {0s, 10s}) {
      SCOPED_TRACE(testing::Message() << static_cast<int>(loss) << ' ' << to_string(backup_after));
      start_afresh();
      SendStream& sleeper = *sender;
      a.host.pause();
      bed.run_for(backup_after);
      const sim::SimulatedDisk::Files backup = b.host.disk().files();
      replace_disk(other, a.host.disk().files());
      sender = &other.open_sender(b, kAccepting);
      deliver_more();
      other.host.pause();
      restart_after(loss, b, backup);
      sink = &b.open_sink(kAccepting);
      a.host.resume();
      sleeper.send({messages[2]});
      bed.run_for(1s);
      EXPECT_EQ(failure_of(sleeper), ErrorCode::fenced);
      EXPECT_THAT(sink->messages, testing::IsEmpty());
      other.host.resume();
      deliver_more();
    }
  }
}

TEST_F(Lease, ReceiverThatWakesIsFencedWhateverTheSenderHasForgotten) {
  for (const StateLoss loss : kLosses) {
    SCOPED_TRACE(static_cast<int>(loss));
    start_afresh();
    b.host.pause();
    bed.run_for(300ms);  // Heartbeats wait in its socket.
    const sim::SimulatedDisk::Files backup = a.host.disk().files();
    replace_disk(other, b.host.disk().files());
    other.open_sink(kAccepting);
    move_address(b, other);
    deliver_more();
    restart_after(loss, a, backup);
    bed.filter = nullptr;
    sender = &a.open_sender(b, kAccepting);
    b.host.resume();
    bed.run_for(1s);
    EXPECT_EQ(failure_of(*sink->stream), ErrorCode::fenced);
    EXPECT_EQ(sender->state(), StreamState::opening);
    move_address(b, other);
    deliver_more();
    EXPECT_EQ(sink->messages, messages);
  }
}

// To the receiver, these look like a healthy sender that has waited for it, or has had a hiccup.
TEST_F(Lease, OpenBugAWipedReceiverServesAPredecessorThatWasCutOffOrBrieflyFrozen) {
  for (const bool is_frozen : {false, true}) {
    for (Machine* machine : {&a, &b, &other}) wipe(*machine);
    const SendStream& predecessor = a.open_sender(b, kAccepting);
    if (is_frozen) a.host.pause();
    bed.filter = [this](const sim::Datagram& packet) { return packet.from != a.host.id(); };
    bed.run_for(400ms);
    b.open_sink(kAccepting);
    sender = &other.open_sender(b, kAccepting);
    deliver_more();
    other.host.pause();
    wipe(b);
    b.open_sink(kAccepting);
    bed.filter = nullptr;
    a.host.resume();
    bed.run_for(1s);
    expect_known_fault(predecessor.state() == StreamState::flowing, "the predecessor holds the stream");
  }
}

// This looks like a receiver that was down for a while.
TEST_F(Lease, OpenBugARestoredReceiverServesAPredecessorThatWasCutOff) {
  deliver_all(kSeekable);
  const SendStream& predecessor = *sender;
  const sim::SimulatedDisk::Files backup = b.host.disk().files();
  bed.filter = [this](const sim::Datagram& packet) { return packet.from != a.host.id() && packet.to != a.host.id(); };
  sender = &other.open_sender(b, kSeekable);
  deliver_more();
  other.host.kill();
  replace_disk(b, backup);
  b.open_sink(kSeekable);
  bed.filter = nullptr;
  bed.run_for(1s);
  expect_known_fault(predecessor.state() == StreamState::flowing, "the predecessor holds the stream");
}

// This looks like a job that was suspended. No packet of the successors reaches either end.
TEST_F(Lease, OpenBugTwoEndsThatWereBothReplacedServeEachOther) {
  deliver_all(kSeekable);
  SendStream& predecessor = *sender;
  for (Machine* machine : {&a, &b}) machine->host.pause();
  Machine& standby = clone(b);
  standby.open_sink(kSeekable);
  sender = &clone(a).open_sender(standby, kSeekable);
  deliver_more();
  for (Machine* machine : {&a, &b}) machine->host.resume();
  predecessor.send({messages[2]});
  bed.run_for(1s);
  expect_known_fault(sink->messages.size() > messages.size(), "the predecessors deliver");
}

TEST_F(Lease, SuccessorThatIsStillThereComesBeforeAPredecessorThatWasCutOff) {
  for (const bool had_attached : {false, true}) {
    for (const StateLoss loss : kLosses) {
      for (Duration downtime{}; downtime < 4s; downtime = 2 * downtime + 23ms) {
        SCOPED_TRACE(testing::Message() << had_attached << ' ' << static_cast<int>(loss) << ' ' << to_string(downtime));
        const auto [predecessor, backup] = replace_a_sender_that_is_cut_off(had_attached);
        b.host.kill();
        bed.filter = nullptr;
        bed.run_for(downtime);
        restart_after(loss, b, backup);
        sink = &b.open_sink(kAccepting);
        EXPECT_EQ(bed.run_until([sender = predecessor] { return sender->state() == StreamState::flowing; }, 1s),
                  kForever);
        deliver_more();
      }
    }
  }
}

TEST_F(Lease, IdleSuccessorComesFirstAtAnyPhaseOfItsHeartbeat) {
  for (Duration idle = 1s; idle < 1500ms; idle += 13ms) {
    const auto [predecessor, backup] = replace_a_sender_that_is_cut_off(true);
    bed.run_for(idle);
    b.host.kill();
    bed.filter = nullptr;
    restart_after(StateLoss::restore, b, backup);
    sink = &b.open_sink(kAccepting);
    EXPECT_EQ(bed.run_until([sender = predecessor] { return sender->state() == StreamState::flowing; }, 1s), kForever)
        << to_string(idle);
  }
}

TEST_F(Lease, PredecessorThatAForgetfulPeerServesEndsWhenItsSuccessorWakes) {
  for (const bool had_attached : {false, true}) {
    for (const StateLoss loss : {StateLoss::restore, StateLoss::wipe}) {
      for (const Duration freeze : {2s, 6s}) {
        SCOPED_TRACE(testing::Message() << had_attached << ' ' << static_cast<int>(loss) << ' ' << to_string(freeze));
        const auto [predecessor, backup] = replace_a_sender_that_is_cut_off(had_attached);
        other.host.pause();
        b.host.kill();
        bed.filter = nullptr;
        bed.run_for(freeze - 1s);
        restart_after(loss, b, backup);
        b.open_sink(kAccepting);
        bed.run_for(1s);
        other.host.resume();
        bed.run_for(1s);
        EXPECT_EQ(failure_of(*predecessor), ErrorCode::fenced);
        EXPECT_EQ(failure_of(*sender), freeze < 3s ? std::nullopt : std::optional(ErrorCode::fenced));
      }
    }
  }
}

TEST_F(Lease, SuccessorWithACopiedStateWaitsThoughItsPeerKnowsNoHolder) {
  for (const bool is_sender : {true, false}) {
    for (const bool is_copied : {true, false}) {
      start_afresh();
      Machine& own = is_sender ? a : b;
      is_copied ? own.host.pause() : own.restart();
      replace_disk(other, own.host.disk().files());
      wipe(is_sender ? b : a);
      Machine& receiving = is_copied && !is_sender ? other : b;
      receiving.open_sink(kAccepting);
      sender = &(is_copied && is_sender ? other : a).open_sender(receiving, kAccepting);
      const Duration time = deliver_more();
      EXPECT_EQ(time > 3s, is_copied) << is_sender;
      EXPECT_LT(time, is_copied ? 4s : 100ms);
    }
  }
}

TEST_F(Lease, SuccessorWaitsThoughTheReceiverRestartsMeanwhile) {
  start_afresh(kSeekable);
  a.host.pause();
  sender = &clone(a).open_sender(b, kSeekable);
  bed.run_for(100ms);
  b.restart();
  b.open_sink(kSeekable);
  EXPECT_GT(deliver_more(), 3s);
}

TEST_F(Lease, SuccessorWaitsOnlyOnceThoughTheReceiverKeepsRestarting) {
  start_afresh(kSeekable);
  a.host.pause();
  sender = &clone(a).open_sender(b, kSeekable);
  for (int life = 0; life < 4; ++life) {
    bed.run_for(700ms);
    b.restart();
    b.open_sink(kSeekable);
  }
  EXPECT_THAT(2800ms + deliver_more(), testing::AllOf(testing::Ge(3250ms), testing::Lt(4s)));
}

TEST_F(Lease, WaitShowsAsAStall) {
  start_afresh(kSeekable);
  a.host.kill();
  sender = &other.open_sender(b, kSeekable);
  bed.run_for(1s);
  for (const StreamStatus& status : {sender->status(), sink->stream->status()}) {
    EXPECT_EQ(status.state, StreamState::stalled);
    EXPECT_THAT(status.stall_cause, testing::HasSubstr("lease"));
  }
  deliver_more();
  EXPECT_EQ(sender->state(), StreamState::flowing);
}

TEST_F(Lease, PlainRestartOfEitherEndIsImmediate) {
  start_afresh(kSeekable);
  a.restart();
  sender = &a.open_sender(b, kSeekable);
  EXPECT_LT(deliver_more(), 50ms);
  b.restart();
  b.open_sink(kSeekable);
  EXPECT_LT(deliver_more(), 250ms);
}

TEST_F(Lease, PlainRestartDoesNotWaitOutAnOldLeaseAgain) {
  start_afresh(kSeekable);
  b.host.lose_power();
  b.restart();
  b.open_sink(kSeekable);
  bed.run_for(6s);
  a.restart();
  sender = &a.open_sender(b, kSeekable);
  EXPECT_LT(deliver_more(), 50ms);
}

TEST_F(Lease, FreezeBeforeTheFirstPassCounts) {
  const SendStream& sleeper = a.open_sender(b, kSeekable);
  a.host.pause();
  bed.run_for(5s);
  b.open_sink(kSeekable);
  a.host.resume();
  bed.run_for(1s);
  EXPECT_EQ(failure_of(sleeper), ErrorCode::fenced);
  EXPECT_TRUE(sleeper.peer_details().may_have_no_successor);
}

TEST_F(Lease, SenderOnANewDiskDeliversWithinFourSecondsWhateverTheTimeout) {
  for (const Duration timeout : {Duration(500ms), Duration(30s), kForever}) {
    for (const bool receiver_reboots : {false, true}) {
      const StreamOptions options{.durable = true, .timeout = timeout, .seekable = true, .accepts_new_peer = true};
      for (Machine* machine : {&a, &b, &other}) wipe(*machine);
      deliver_all(options);
      a.host.kill();
      sender = &other.open_sender(b, options);
      if (receiver_reboots) {
        b.host.lose_power();
        bed.run_for(50ms);
        b.restart();
        b.open_sink(options);
      }
      EXPECT_LT(deliver_more(), 4s) << to_string(timeout) << receiver_reboots;
    }
  }
}

TEST_F(Lease, BothEndsOnNewDisksWaitSideBySide) {
  start_afresh(kSeekable);
  for (Machine* machine : {&a, &b}) {
    machine->host.lose_power();
    machine->restart();
  }
  sender = &a.open_sender(b, kSeekable);
  bed.run_for(1s);
  b.open_sink(kSeekable);
  EXPECT_LT(deliver_more(), 4s);
}

TEST_F(Lease, EndThatWasNeverFrozenOutlastsAnyAbsenceOfItsPeer) {
  for (const StateLoss loss : kLosses) {
    start_afresh();
    const sim::SimulatedDisk::Files backup = b.host.disk().files();
    b.host.kill();
    bed.run_for(25s);
    restart_after(loss, b, backup);
    b.open_sink(kAccepting);
    deliver_more();
  }
}

TEST_F(Lease, PeerThatRestartsQuicklyVouchesForALongFreeze) {
  for (Machine* frozen : {&a, &b}) {
    for (const Duration downtime : {2s, 4s}) {
      start_afresh(kSeekable);
      const Stream& sleeper = frozen == &a ? static_cast<Stream&>(*sender) : *sink->stream;
      Machine& peer = frozen == &a ? b : a;
      frozen->host.pause();
      bed.run_for(10s);
      peer.host.kill();
      bed.run_for(downtime);
      peer.restart();
      frozen == &a ? void(b.open_sink(kSeekable)) : void(sender = &a.open_sender(b, kSeekable));
      bed.run_for(10s);
      frozen->host.resume();
      bed.run_for(1s);
      EXPECT_EQ(sleeper.state(), downtime < 3s ? StreamState::flowing : StreamState::failed);
    }
  }
}

TEST_F(Lease, PeerThatRestartsAgainAddsUpItsDowntimes) {
  for (const Duration downtime : {0s, 2s}) {
    start_afresh(kSeekable);
    a.host.pause();
    for (int restart = 0; restart < 2; ++restart) {
      bed.run_for(5s);
      b.host.kill();
      bed.run_for(downtime);
      b.restart();
      b.open_sink(kSeekable);
    }
    a.host.resume();
    bed.run_for(1s);
    EXPECT_EQ(sender->state(), downtime == 0s ? StreamState::flowing : StreamState::failed);
  }
}

TEST_F(Lease, TimeBeforeAFreezeIsNoDowntimeHoweverOftenThePeerRestarts) {
  for (Machine* frozen : {&a, &b}) {
    for (const Duration downtime : {300ms, 1200ms}) {
      start_afresh(kSeekable);
      const Stream& sleeper = frozen == &a ? static_cast<Stream&>(*sender) : *sink->stream;
      Machine& peer = frozen == &a ? b : a;
      bed.run_for(20s);
      frozen->host.pause();
      for (int restart = 0; restart < 3; ++restart) {
        peer.host.kill();
        bed.run_for(downtime);
        peer.restart();
        frozen == &a ? void(b.open_sink(kSeekable)) : void(sender = &a.open_sender(b, kSeekable));
        bed.run_for(5s);
      }
      frozen->host.resume();
      bed.run_for(1s);
      EXPECT_EQ(sleeper.state(), 3 * downtime < 3s ? StreamState::flowing : StreamState::failed);
    }
  }
}

TEST_F(Lease, WatchOfSeveralIncarnationsDoesNotHideASuccessorBetweenThem) {
  for (const int restarts_before : {0, 1, 2}) {
    for (const int restarts_after : {0, 1, 2}) {
      SCOPED_TRACE(testing::Message() << restarts_before << ' ' << restarts_after);
      const auto restart = [&](int times) {
        for (int i = 0; i < times; ++i) {
          b.restart();
          sink = &b.open_sink(kAccepting);
          bed.run_for(5s);
        }
      };
      start_afresh();
      bed.run_for(20s);
      SendStream& sleeper = *sender;
      // It is cut off at first, so that the watch begins long before its freeze.
      bed.filter = [this](const sim::Datagram& packet) { return packet.from != a.host.id(); };
      restart(restarts_before);
      a.host.pause();
      bed.filter = nullptr;
      const sim::SimulatedDisk::Files backup = b.host.disk().files();
      sender = &other.open_sender(b, kAccepting);
      deliver_more();
      other.host.kill();
      replace_disk(b, backup);
      sink = &b.open_sink(kAccepting);
      restart(restarts_after);
      a.host.resume();
      sleeper.send({messages[2]});
      bed.run_for(1s);
      EXPECT_EQ(failure_of(sleeper), ErrorCode::fenced);
      EXPECT_THAT(sink->messages, testing::IsEmpty());
    }
  }
}

TEST_F(Lease, SuccessorWaitsIfOnlyTheApplicationsCursorTellsOfAHolder) {
  start_afresh();
  a.host.pause();
  const Cursor place = sink->stream->committed();
  wipe(b);
  b.open_sink({.durable = true, .resume_from = place, .seekable = true});
  sender = &other.open_sender(b, kAccepting);
  EXPECT_GT(deliver_more(), 3s);
}

TEST_F(Lease, StreamThatHadEndedWaitsForNone) {
  for (Machine* moved : {&a, &b}) {
    for (Machine* machine : {&a, &b}) wipe(*machine);
    deliver_and_finish(kDurable);
    moved->host.lose_power();
    for (Machine* machine : {&a, &b}) machine->restart();
    b.open_sink(kDurable);
    sender = &a.open_sender(b, kDurable);
    bed.run_for(100ms);
    EXPECT_EQ(sender->state(), StreamState::finished);
  }
}

TEST_F(Lease, EndThatHasLapsedResumesWhenItIsReopened) {
  start_afresh(kSeekable);
  a.host.pause();
  b.host.kill();
  bed.run_for(5s);
  b.restart();
  b.open_sink(kSeekable);
  a.host.resume();
  bed.run_for(1s);
  ASSERT_EQ(failure_of(*sender), ErrorCode::fenced);
  EXPECT_THAT(sender->status().error->what(), testing::HasSubstr("reopen"));
  a.restart();
  sender = &a.open_sender(b, kSeekable);
  EXPECT_LT(deliver_more(), 50ms);
}

// A jump of the clock looks like a freeze, and makes the holder seem older than its predecessor.
TEST_F(Lease, FreezeThatThePeerHasVouchedForIsNotHeldAgainstAnEndAfterARestore) {
  for (Machine* jumper : {&a, &b}) {
    start_afresh();
    Machine& peer = jumper == &a ? b : a;
    const auto open_on = [&](const Machine& machine) {
      &machine == &b ? void(b.open_sink(kAccepting)) : void(sender = &a.open_sender(b, kAccepting));
      bed.run_for(1s);
    };
    const sim::SimulatedDisk::Files backup = peer.host.disk().files();
    jumper->restart();
    open_on(*jumper);
    jumper->host.jump_clock(1h);
    bed.run_for(1s);
    replace_disk(peer, backup);
    open_on(peer);
    deliver_more();
  }
}

}  // namespace
}  // namespace taketurns
