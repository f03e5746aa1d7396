// How long a new process waits for its predecessor's lease.
#include "protocol/replacement.h"

namespace taketurns {
namespace {

class SuccessorsWait : public Replacement {
 protected:
  /// The receiver is frozen, and its next attempt answers at its address.
  void replace_the_receiver() {
    b.host.pause();
    replace_disk(other, b.host.disk().files());
    sink = &other.open_sink(at_attempt(1, 0));
    move_address(b, other);
  }
  static auto is_one_wait() { return testing::AllOf(testing::Ge(kSuccessorsWait), testing::Lt(4s)); }
};

TEST_F(SuccessorsWait, IsNoneForAPlainRestartOfEitherEnd) {
  start_afresh(kSeekable);
  a.restart();
  open_on(a, kSeekable);
  EXPECT_LT(deliver_more(), 50ms);
  b.restart();
  open_on(b, kSeekable);
  EXPECT_LT(deliver_more(), 250ms);
}

TEST_F(SuccessorsWait, IsNoneForASender) {
  start_afresh(at_attempt(0, 0));
  a.host.pause();
  sender = &other.open_sender(b, at_attempt(1, 0));
  EXPECT_LT(deliver_more(), 50ms);
}

TEST_F(SuccessorsWait, LastsWhateverTheSenderHasForgotten) {
  for (const Mishap mishap : kMishaps) {
    start_afresh(at_attempt(0, 0));
    const sim::SimulatedDisk::Files backup = a.host.disk().files();
    replace_the_receiver();
    restart_after(mishap, a, backup);
    open_on(a, at_attempt(1, 1));
    EXPECT_THAT(deliver_more(), is_one_wait()) << static_cast<int>(mishap);
  }
}

TEST_F(SuccessorsWait, LastsInTheHoldersOwnFolderIfAnAttemptHasRunElsewhere) {
  for (const uint32_t attempt : {1, 2}) {
    start_afresh(at_attempt(0, 0));
    b.restart();
    open_on(b, at_attempt(attempt, 0));
    EXPECT_EQ(deliver_more() >= kSuccessorsWait, attempt == 2);
  }
}

TEST_F(SuccessorsWait, GoesOnAndEndsThoughTheSenderKeepsRestarting) {
  start_afresh(at_attempt(0, 0));
  replace_the_receiver();
  for (int life = 0; life < 4; ++life) {
    bed.run_for(700ms);
    a.restart();
    open_on(a, at_attempt(0, 1));
  }
  EXPECT_THAT(2800ms + deliver_more(), is_one_wait());
}

TEST_F(SuccessorsWait, IsNotCutShortByAJumpOfTheSendersClock) {
  for (const bool restarts : {false, true}) {
    start_afresh(at_attempt(0, 0));
    replace_the_receiver();
    bed.run_for(700ms);
    a.host.jump_clock(1h);
    if (restarts) a.restart(), open_on(a, at_attempt(0, 1));
    EXPECT_THAT(700ms + deliver_more(), is_one_wait()) << restarts;
  }
}

TEST_F(SuccessorsWait, IsNotRepeatedAfterAPlainRestart) {
  start_afresh(kSeekable);
  restart_after(Mishap::reboot, b);
  open_on(b, kSeekable);
  bed.run_for(6s);
  a.restart();
  open_on(a, kSeekable);
  EXPECT_LT(deliver_more(), 50ms);
}

TEST_F(SuccessorsWait, ShowsAsAStall) {
  start_afresh(at_attempt(0, 0));
  replace_the_receiver();
  bed.run_for(1500ms);
  EXPECT_EQ(sender->state(), StreamState::stalled);
  EXPECT_THAT(sender->status().stall_cause, testing::HasSubstr("lease"));
  EXPECT_EQ(sink->stream->state(), StreamState::opening);
  deliver_more();
  EXPECT_EQ(sender->state(), StreamState::flowing);
}

TEST_F(SuccessorsWait, DoesNotCountTowardTheTimeout) {
  for (const Duration timeout : {Duration(500ms), Duration(30s), kForever}) {
    const StreamOptions options{.durable = true, .timeout = timeout, .seekable = true};
    start_afresh(options);
    for (Machine* machine : {&a, &b}) {
      restart_after(Mishap::reboot, *machine);
      open_on(*machine, options);
    }
    EXPECT_THAT(deliver_more(), is_one_wait()) << to_string(timeout);
  }
}

TEST_F(SuccessorsWait, IsNoneForAStreamThatHadEnded) {
  for (Machine* moved : {&a, &b}) {
    wipe_all();
    deliver_and_finish(kDurable);
    moved->host.lose_power();
    for (Machine* machine : {&a, &b}) machine->restart(), open_on(*machine, kDurable);
    bed.run_for(100ms);
    EXPECT_EQ(sender->state(), StreamState::finished);
  }
}

TEST_F(SuccessorsWait, IsNoneIfTheLastReceiverHadCommittedTheEnd) {
  deliver_and_finish(kAccepting);
  wipe(b);
  b.host.disk().renew_folder();
  a.restart();
  for (Machine* machine : {&a, &b}) open_on(*machine, kAccepting);
  bed.run_for(100ms);
  sender->seek(sender->seek_request().value());
  send_all(*sender);
  bed.run_for(100ms);
  EXPECT_EQ(sink->messages, messages);
}

}  // namespace
}  // namespace taketurns
