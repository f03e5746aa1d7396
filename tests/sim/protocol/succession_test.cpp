// Which of several processes and states may hold an end of a stream.
#include "durable/lease.h"
#include "protocol/delivered_stream.h"

namespace taketurns {
namespace {

class Succession : public DeliveredStream {
 protected:
  /// It stays paused afterwards.
  void open_a_sender_that_is_paused(const StreamOptions& options, Duration after, Duration pause) {
    sender = &a.open_sender(b, options);
    bed.run_for(after);
    a.host.pause();
    bed.run_for(pause);
  }
  /// Opens a sender that is paused before it has heard anybody, and then its successor.
  void open_two_senders(const StreamOptions& options) {
    open_a_sender_that_is_paused(options, 100ms, 100ms);
    sleeper = sender;
    sink = &b.open_sink(options);
    sender = &other.open_sender(b, options);
    bed.run_for(1s);
  }
  void open_two_senders_and_pause_both(const StreamOptions& options = kDurable) {
    open_two_senders(options);
    other.host.pause();
  }
  /// The receiver's host stays down.
  void deliver_and_lose_both_ends(bool sender_keeps_disk) {
    deliver_all(kDurable);
    b.host.kill();
    sender_keeps_disk ? a.restart() : wipe(a);
  }
  /// For this long, the address of `b` leads to a receiver on `other`.
  void deliver_to_a_stand_in_for(Duration time) {
    move_address(b, other);
    other.open_sink(kSeekable);
    sender = &a.open_sender(b, kAccepting);
    send_all(*sender);
    bed.run_for(time);
    bed.filter = nullptr;
  }
  void expect_that_the_successor_finishes() {
    bed.run_for(2s);
    send_all(*sender);
    sender->finish();
    EXPECT_TRUE(finishes(*sender, *sink));
    EXPECT_EQ(sink->messages, messages);
  }
  void expect_that_the_sleeper_is_fenced_while_its_successor_is_away() {
    sink = &b.open_sink(kDurable);
    a.host.resume();
    bed.run_for(20s);
    EXPECT_EQ(failure_of(*sleeper), ErrorCode::fenced);
    other.host.resume();
    bed.filter = nullptr;
    expect_that_the_successor_finishes();
  }
  void cut_off(const Machine& machine) {
    bed.filter = [id = machine.host.id()](const sim::Datagram& packet) { return packet.from != id && packet.to != id; };
  }
  static void reboot(Machine& machine) {
    machine.host.disk().lose_power();
    machine.restart();
  }

  Machine& other = bed.add_machine();
  SendStream* sleeper = nullptr;
};

TEST_F(Succession, SenderThatWakesBeforeItsFirstAnswerIsFenced) {
  open_two_senders(kDurable);
  a.host.resume();
  expect_that_the_successor_finishes();
  EXPECT_EQ(failure_of(*sleeper), ErrorCode::fenced);
}

TEST_F(Succession, SenderThatWakesDoesNotFailAnEphemeralStream) {
  open_two_senders({});
  a.host.resume();
  expect_that_the_successor_finishes();
}

TEST_F(Succession, SenderThatWakesYieldsToTheHolderOfARestartedReceiver) {
  open_two_senders_and_pause_both();
  b.restart();
  sink = &b.open_sink(kDurable);
  a.host.resume();
  bed.run_for(700ms);
  other.host.resume();
  expect_that_the_successor_finishes();
}

TEST_F(Succession, SenderThatWakesIsFencedThoughItsSuccessorIsAwayWhenTheReceiverRestarts) {
  open_two_senders_and_pause_both();
  b.restart();
  expect_that_the_sleeper_is_fenced_while_its_successor_is_away();
}

TEST_F(Succession, SenderThatWakesIsFencedThoughItsSuccessorIsAwayWhenTheReceiversHostReboots) {
  open_two_senders(kDurable);
  cut_off(other);
  reboot(b);
  expect_that_the_sleeper_is_fenced_while_its_successor_is_away();
}

// The restored receiver issues the same epochs again, so the old sender's prove nothing.
TEST_F(Succession, SenderFromBeforeARestoreDoesNotReplaceItsSuccessor) {
  for (const int restarts : {1, 2, 3}) {
    for (const bool is_frozen : {true, false}) {
      for (const std::string_view receiver : {"stays", "restarts", "reboots"}) {
        SCOPED_TRACE(testing::Message() << restarts << is_frozen << receiver);
        for (Machine* machine : {&a, &b, &other}) wipe(*machine);
        deliver_all(kDurable);
        const std::array checkpoint{a.host.disk().files(), b.host.disk().files()};
        for (int run = 0; run < restarts; ++run) {
          a.restart();
          sleeper = &a.open_sender(b, kDurable);
          bed.run_for(100ms);
        }
        is_frozen ? a.host.pause() : cut_off(a);
        replace_disk(other, checkpoint[0]);
        replace_disk(b, checkpoint[1]);
        b.open_sink(kDurable);
        sender = &other.open_sender(b, kDurable);
        bed.run_for(2s);
        cut_off(other);
        if (receiver != "stays") {
          receiver == "reboots" ? reboot(b) : b.restart();
          b.open_sink(kDurable);
        }
        a.host.resume();
        bed.run_for(3s);
        EXPECT_NE(sleeper->state(), StreamState::flowing);
        bed.filter = nullptr;
        bed.run_for(receiver == "reboots" ? kSuccessorsWait + 1s : 1s);
        EXPECT_EQ(sender->state(), StreamState::flowing);
      }
    }
  }
}

TEST_F(Succession, SenderThatWakesYieldsToAHolderThatARestoredReceiverHasForgotten) {
  deliver_all(kDurable);
  const sim::SimulatedDisk::Files backup = b.host.disk().files();
  replace_disk(other, a.host.disk().files());
  a.restart();
  cut_off(a);
  sleeper = &a.open_sender(b, kDurable);
  bed.run_for(100ms);
  a.host.pause();
  sender = &other.open_sender(b, kAccepting);
  bed.run_for(1s);
  cut_off(other);
  replace_disk(b, backup);
  b.open_sink(kDurable);
  a.host.resume();
  bed.run_for(250ms);
  EXPECT_EQ(sleeper->state(), StreamState::opening);
  bed.filter = nullptr;
  bed.run_for(kSuccessorsWait + 2s);
  EXPECT_EQ(sender->state(), StreamState::flowing);
  EXPECT_EQ(failure_of(*sleeper), ErrorCode::fenced);
}

TEST_F(Succession, PausedSuccessorIsAdmittedWithinAShortTimeout) {
  const StreamOptions hasty{.durable = true, .timeout = 1s};
  for (const bool keeps_disk : {true, false}) {
    wipe(a);
    wipe(b);
    deliver_and_lose_both_ends(keeps_disk);
    open_a_sender_that_is_paused(hasty, 50ms, 600ms);
    a.host.resume();
    b.restart();
    b.open_sink(keeps_disk ? kDurable : hasty);
    bed.run_for(2s);
    EXPECT_EQ(sender->state(), StreamState::flowing) << keeps_disk;
  }
}

// The successor has slept as long, so it may have one of its own.
TEST_F(Succession, TwoSendersThatSleptThroughARebootAreBothFenced) {
  open_two_senders_and_pause_both();
  reboot(b);
  b.open_sink(kDurable);
  for (Machine* machine : {&a, &other}) {
    machine->host.resume();
    bed.run_for(10s);
  }
  EXPECT_EQ(failure_of(*sleeper), ErrorCode::fenced);
  EXPECT_EQ(failure_of(*sender), ErrorCode::fenced);
}

TEST_F(Succession, SenderThatWakesDoesNotSeemYoungerForAnOfferThatIsDelayed) {
  deliver_all(kDurable);
  // The sleeper's first Offer will quote an epoch that is high enough.
  wipe(b);
  a.restart();
  sleeper = &a.open_sender(b, kDurable);
  bed.run_for(100ms);
  a.host.pause();
  bed.run_for(100ms);
  sink = &b.open_sink(kDurable);
  sender = &other.open_sender(b, kDurable);
  bed.run_for(300ms);
  b.host.pause();
  a.host.resume();
  bed.run_for(1s);
  b.host.resume();
  expect_that_the_successor_finishes();
  EXPECT_EQ(failure_of(*sleeper), ErrorCode::fenced);
}

// No clock that can be trusted spans a reboot.
TEST_F(Succession, SenderThatWakesFromAShortPauseIsFencedByARebootedReceiver) {
  open_a_sender_that_is_paused(kDurable, 100ms, 100ms);
  sleeper = sender;
  b.open_sink(kDurable);
  sender = &other.open_sender(b, kDurable);
  bed.run_for(300ms);
  cut_off(other);
  reboot(b);
  expect_that_the_sleeper_is_fenced_while_its_successor_is_away();
}

TEST_F(Succession, PausedSuccessorIsAdmittedByARebootedReceiverOnlyWithinItsLease) {
  for (const bool keeps_disk : {true, false}) {
    for (const Duration pause : {2900ms, 5000ms}) {
      wipe(a);
      wipe(b);
      deliver_and_lose_both_ends(keeps_disk);
      open_a_sender_that_is_paused(kDurable, 100ms, pause);
      a.host.resume();
      reboot(b);
      b.open_sink(kDurable);
      bed.run_for(kSuccessorsWait + 2s);
      EXPECT_EQ(sender->state(), pause < 3s ? StreamState::flowing : StreamState::failed);
    }
  }
}

// Nothing that the receiver has tells it of the successor.
TEST_F(Succession, SenderThatWakesIsFencedThoughItsSuccessorIsAwayAfterARestore) {
  const sim::SimulatedDisk::Files backup = b.host.disk().files();
  open_two_senders_and_pause_both(kAccepting);
  replace_disk(b, backup);
  expect_that_the_sleeper_is_fenced_while_its_successor_is_away();
}

TEST_F(Succession, PausedSuccessorOnAnEmptyDiskIsAdmittedByARestartedReceiver) {
  deliver_and_lose_both_ends(false);
  open_a_sender_that_is_paused(kDurable, 100ms, 2s);
  b.restart();
  sink = &b.open_sink(kDurable);
  a.host.resume();
  bed.run_for(2s);
  EXPECT_EQ(sender->state(), StreamState::flowing);
}

TEST_F(Succession, PausedSuccessorIsAdmittedByAReceiverThatReturnsLongAfterThePause) {
  deliver_and_lose_both_ends(false);
  open_a_sender_that_is_paused(kDurable, 100ms, 1s);
  a.host.resume();
  bed.run_for(4s);
  b.restart();
  b.open_sink(kDurable);
  bed.run_for(2s);
  EXPECT_EQ(sender->state(), StreamState::flowing);
}

TEST_F(Succession, HolderIsKnownToARestartedReceiverAfterALongPause) {
  deliver_all(kDurable);
  a.host.pause();
  bed.run_for(10s);
  b.restart();
  b.open_sink(kDurable);
  a.host.resume();
  bed.run_for(500ms);
  EXPECT_EQ(sender->state(), StreamState::flowing);
}

TEST_F(Succession, HolderIsKnownByItsEpochToAReceiverThatRestartedBeforeDatingIt) {
  deliver_all(kDurable);
  wipe(a);
  sender = &a.open_sender(b, kDurable);
  bed.filter = [this](const sim::Datagram&) { return sender->state() == StreamState::opening; };
  bed.run_for(100ms);
  ASSERT_EQ(sender->state(), StreamState::flowing);
  a.host.jump_clock(1h);
  b.restart();
  const Sink& restarted = b.open_sink(kDurable);
  bed.filter = nullptr;
  bed.run_for(2s);
  EXPECT_EQ(restarted.stream->state(), StreamState::flowing);
}

TEST_F(Succession, ReceiverThatWakesFromAShortPauseIsFencedByARestartedSender) {
  const Sink& stale = b.open_sink(kSeekable);
  bed.run_for(10ms);
  b.host.pause();
  bed.run_for(100ms);
  deliver_to_a_stand_in_for(300ms);
  b.host.resume();
  a.restart();
  sender = &a.open_sender(b, kSeekable);
  bed.run_for(20s);
  EXPECT_EQ(failure_of(*stale.stream), ErrorCode::fenced);
  EXPECT_FALSE(sender->seek_request());
}

TEST_F(Succession, ReceiverThatWakesBeforeItsFirstOfferIsFenced) {
  const Sink& stale = b.open_sink(kSeekable);
  bed.run_for(1ms);
  b.host.pause();
  bed.run_for(1s);
  deliver_to_a_stand_in_for(100ms);
  b.host.resume();
  bed.run_for(2s);
  EXPECT_EQ(failure_of(*stale.stream), ErrorCode::fenced);
  EXPECT_EQ(sender->acknowledged().messages, messages.size());
  EXPECT_FALSE(sender->seek_request());
}

// A finished receiver cannot fail, so it goes on admitting each sender in turn, and keeps it waiting for the save.
TEST_F(Succession, FinishedReceiverThatWakesKeepsNoTwoSendersWaitingForEver) {
  const StreamOptions hasty{.durable = true, .timeout = 3s};
  deliver_and_finish(hasty);
  a.restart();
  b.restart();
  b.open_sink(hasty);
  b.open_sink({}, "another");  // A process notices a freeze only if it has a timer.
  bed.run_for(10ms);
  b.host.jump_clock(1h);  // It now looks like one that has slept since before the last holder.
  const std::array senders{&a.open_sender(b, hasty), &clone(a).open_sender(b, hasty)};
  bed.run_for(4s);
  for (const SendStream* each : senders) EXPECT_NE(each->state(), StreamState::opening);
}

TEST_F(Succession, StandbyThatIsOlderTakesOverOnlyOnceItIsReopened) {
  const Sink& standby = b.open_sink(kSeekable);
  bed.run_for(1s);
  deliver_to_a_stand_in_for(100ms);
  EXPECT_EQ(bed.run_until([&] { return sender->seek_request().has_value(); }, 20s), kForever);
  ASSERT_EQ(failure_of(*standby.stream), ErrorCode::fenced);
  EXPECT_THAT(standby.stream->status().error->what(), testing::HasSubstr("reopen"));
  b.restart();
  b.open_sink(kSeekable);
  EXPECT_LT(bed.run_until([&] { return sender->seek_request().has_value(); }), 1s);
}

TEST_F(Succession, OlderSenderNeverReplacesASuccessorThatIsPaused) {
  sink = &b.open_sink(kDurable);
  cut_off(a);
  sleeper = &a.open_sender(b, kDurable);
  bed.run_for(1s);
  sender = &other.open_sender(b, kDurable);
  bed.run_for(100ms);
  bed.filter = nullptr;
  other.host.pause();
  bed.run_for(25s);
  other.host.resume();
  EXPECT_EQ(failure_of(*sleeper), ErrorCode::fenced);
  expect_that_the_successor_finishes();
}

TEST_F(Succession, OlderSenderDoesNotSeemYoungerOnASlowPath) {
  std::deque<std::tuple<Time, sim::Datagram, std::vector<std::byte>>> delayed;
  bed.filter = [&](const sim::Datagram& packet) {
    if (packet.from != a.host.id()) return true;
    delayed.emplace_back(bed.now() + 600ms, packet, std::vector(packet.bytes.begin(), packet.bytes.end()));
    return false;
  };
  sink = &b.open_sink(kDurable);
  sleeper = &a.open_sender(b, kDurable);
  bed.run_for(300ms);
  sender = &other.open_sender(b, kDurable);
  const auto pass_on = [&] {
    for (; !delayed.empty() && get<Time>(delayed[0]) <= bed.now(); delayed.pop_front())
      bed.inject(get<1>(delayed[0]), get<2>(delayed[0]));
    return sleeper->state() != StreamState::opening;
  };
  bed.run_until(pass_on, 25s);
  bed.filter = nullptr;
  ASSERT_EQ(failure_of(*sleeper), ErrorCode::fenced);
  expect_that_the_successor_finishes();
}

TEST_F(Succession, OlderSenderNeverReplacesAHolderThatARebootedReceiverCannotDate) {
  cut_off(a);
  sleeper = &a.open_sender(b, kDurable);
  bed.run_for(1s);
  b.open_sink(kDurable);
  sender = &other.open_sender(b, kDurable);
  bed.run_for(100ms);
  cut_off(other);
  reboot(b);
  expect_that_the_sleeper_is_fenced_while_its_successor_is_away();
}

// The successor cannot go on, since the receiver has forgotten it. Its age must still keep the predecessor out.
TEST_F(Succession, SuccessorThatIsRefusedKeepsItsPredecessorOut) {
  deliver_all(kSeekable);
  sleeper = sender;
  cut_off(a);
  const sim::SimulatedDisk::Files backup = b.host.disk().files();
  sender = &other.open_sender(b, kSeekable);
  bed.run_for(5s);
  b.host.kill();
  bed.run_for(5s);
  replace_disk(b, backup);
  b.open_sink(kSeekable);
  bed.run_for(1s);
  bed.filter = nullptr;
  bed.run_for(1s);
  EXPECT_EQ(failure_of(*sender), ErrorCode::fenced);
  EXPECT_EQ(failure_of(*sleeper), ErrorCode::fenced);
}

TEST_F(Succession, SenderThatRestartedBeforeItsSuccessorRefusesAWipedReceiver) {
  deliver_all(kSeekable);
  cut_off(a);
  a.restart();
  sleeper = &a.open_sender(b, kSeekable);
  bed.run_for(10ms);
  replace_disk(other, a.host.disk().files());
  other.open_sender(b, kSeekable).send({messages[0]});
  ASSERT_NE(bed.run_until([&] { return sink->messages.size() > messages.size(); }), kForever);
  other.host.pause();
  wipe(b);
  b.open_sink(kSeekable);
  bed.filter = nullptr;
  bed.run_for(2s);
  EXPECT_EQ(failure_of(*sleeper), ErrorCode::fenced);
}

TEST_F(Succession, EndThatHasAttachedGoesOnWithAnEmptyPeerOnlyOnceItIsReopened) {
  for (Machine* wiped : {&a, &b}) {
    for (Machine* machine : {&a, &b}) wipe(*machine);
    deliver_all(kSeekable);
    const Stream& survivor = wiped == &a ? static_cast<Stream&>(*sink->stream) : *sender;
    const auto open_on = [&](Machine& machine) {
      machine.restart();
      &machine == &a ? void(sender = &a.open_sender(b, kSeekable)) : void(sink = &b.open_sink(kSeekable));
      bed.run_for(5s);
    };
    wipe(*wiped);
    bed.run_for(kLease);
    open_on(*wiped);
    ASSERT_EQ(failure_of(survivor), ErrorCode::fenced);
    EXPECT_THAT(survivor.status().error->what(), testing::HasSubstr("reopen"));
    open_on(wiped == &a ? b : a);
    sender->seek(sender->seek_request().value());
    if (wiped == &b) send_all(*sender);
    sender->finish();
    EXPECT_TRUE(finishes(*sender, *sink));
  }
}

TEST_F(Succession, StandbyDoesNotSeemYoungerForAnOfferThatWaitedAtAPausedReceiver) {
  sleeper = &a.open_sender(b, kDurable);
  bed.filter = [this](const sim::Datagram& packet) { return packet.from != a.host.id(); };
  bed.run_for(100ms);
  sink = &b.open_sink(kDurable);
  sender = &other.open_sender(b, kDurable);
  bed.run_for(100ms);
  bed.filter = nullptr;
  bed.run_for(1s);
  b.host.pause();
  bed.run_for(500ms);
  b.host.resume();
  expect_that_the_successor_finishes();
}

TEST_F(Succession, OlderReceiverUnderAnotherNameIsServedAtOnce) {
  other.open_sink(kDurable);
  bed.run_for(1s);
  b.open_sink(kDurable);
  a.open_sender(b, kDurable);
  bed.run_for(100ms);
  a.restart();
  sender = &a.open_sender(other, kDurable);
  bed.run_for(100ms);
  EXPECT_EQ(sender->state(), StreamState::flowing);
}

TEST_F(Succession, StateFromAnotherHistoryFencesNobody) {
  for (Machine* restored : {&a, &b}) {
    for (int run = 0; run < 4; ++run) {
      a.restart();
      b.restart();
      b.open_sink(kDurable);
      a.open_sender(b, kDurable);
      bed.run_for(100ms);
    }
    const sim::SimulatedDisk::Files backup = restored->host.disk().files();
    wipe(a);
    wipe(b);
    sink = &b.open_sink(kDurable);
    sender = &a.open_sender(b, kAccepting);
    bed.run_for(100ms);
    replace_disk(*restored, backup);
    restored == &a ? void(sender = &a.open_sender(b, kDurable)) : void(sink = &b.open_sink(kDurable));
    bed.run_for(1s);
    EXPECT_EQ(sender->state(), StreamState::flowing);
    EXPECT_EQ(sink->stream->state(), StreamState::flowing);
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
  EXPECT_THAT(sender->status().error->what(), testing::HasSubstr("another name"));
}

}  // namespace
}  // namespace taketurns
