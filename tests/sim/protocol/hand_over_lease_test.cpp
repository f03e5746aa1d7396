// A durable receiver hands messages over only while its sender's echoes rule out a successor.
#include "durable/lease.h"
#include "protocol/delivered_stream.h"

namespace taketurns {
namespace {

enum class Absence : uint8_t { cut, freeze, suspension };

class HandOverLease : public DeliveredStream {
 protected:
  void attach(const StreamOptions& options = kDurable) {
    receiver = &b.open_receiver({options});
    sender = &a.open_sender(b, options);
    bed.run_for(100ms);
  }
  size_t drain() {
    size_t count = 0;
    while (receiver->receive()) ++count;
    return count;
  }

  ReceiveStream* receiver = nullptr;
};

TEST_F(HandOverLease, EndsBeforeASuccessorGetsAnything) {
  for (const Absence absence : {Absence::cut, Absence::freeze, Absence::suspension}) {
    for (const bool has_read_them : {true, false}) {
      SCOPED_TRACE(testing::Message() << static_cast<int>(absence) << ' ' << has_read_them);
      bed.filter = nullptr;
      for (Machine* machine : {&a, &b}) wipe(*machine);
      attach();
      if (absence != Absence::cut && !has_read_them) b.host.pause();
      send_all(*sender);
      bed.run_for(300ms);
      if (absence != Absence::cut) b.host.pause();
      Machine& standby = clone(b);
      sink = &standby.open_sink(kDurable);
      move_address(b, standby);
      const Duration time = bed.run_until([&] { return !sink->messages.empty(); });
      ASSERT_NE(time, kForever);
      absence == Absence::suspension ? b.host.resume_from_suspension(time) : b.host.resume();
      EXPECT_EQ(bed.run_until([&] { return receiver->has_message() || receiver->receive(); }), kForever);
      EXPECT_EQ(receiver->state(), StreamState::stalled);
      standby.host.kill();
    }
  }
}

TEST_F(HandOverLease, IsJudgedAtTheCallThoughTheCoreHasNotRunSinceTheFreeze) {
  attach();
  send_all(*sender);
  bed.run_for(100ms);
  b.host.pause();
  bed.run_for(kLease);
  EXPECT_EQ(drain(), 0);
}

TEST_F(HandOverLease, IsWaitedOutByASenderThatIsReopenedTowardAnotherAddress) {
  attach();
  send_all(*sender);
  bed.run_for(100ms);
  Machine& standby = bed.add_machine();
  sink = &standby.open_sink(kDurable);
  a.restart();
  send_all(a.open_sender(standby, kDurable));
  ASSERT_NE(bed.run_until([&] { return !sink->messages.empty(); }), kForever);
  EXPECT_EQ(drain(), 0);
}

TEST_F(HandOverLease, IsWaitedOutThoughTheSenderHadFinishedBeforeARepair) {
  accept_new_peers();
  deliver_and_finish(kSeekable);
  wipe(b);
  const auto repair = [&](const Machine& machine) {
    a.restart();
    sender = &a.open_sender(machine, kSeekable);
    bed.run_for(50ms);
    sender->seek({});
    send_all(*sender);
    bed.run_for(50ms);
  };
  receiver = &b.open_receiver({kSeekable});
  repair(b);
  ASSERT_TRUE(receiver->has_message());
  Machine& standby = bed.add_machine();
  sink = &standby.open_sink(kSeekable);
  repair(standby);
  ASSERT_NE(bed.run_until([&] { return !sink->messages.empty(); }), kForever);
  EXPECT_EQ(drain(), 0);
}

TEST_F(HandOverLease, ReturnsWithTheSenderAndTellsTheApplication) {
  bool is_reading = false;
  size_t count = 0;
  attach({.durable = true, .on_change = [&] { count += is_reading ? drain() : 0; }});
  send_all(*sender);
  bed.run_for(100ms);
  cut_both_ways();
  bed.run_for(10s);
  is_reading = true;
  bed.filter = nullptr;
  EXPECT_LT(bed.run_until([&] { return count == messages.size(); }), 250ms);
}

TEST_F(HandOverLease, HoldsForABacklogWhileTheSenderAnswers) {
  attach();
  send_all(*sender);
  bed.run_for(100ms);
  EXPECT_EQ(bed.run_until([&] { return !receiver->has_message(); }, 20s), kForever);
}

TEST_F(HandOverLease, IsRenewedAtOnceAfterRareHeartbeats) {
  for (const char* folder : {"", "/shared"}) {
    for (Machine* machine : {&a, &b}) wipe(*machine);
    attach({.durable = true, .slow_heartbeat = true, .attempts_folder = folder});
    for (Duration idle = 1s; idle < 5s; idle += 130ms) {
      bed.run_for(idle);
      sender->send({messages[0]});
      ASSERT_LT(bed.run_until([&] { return receiver->has_message(); }), 5ms) << folder << to_string(idle);
      receiver->commit(receiver->receive().value().end);
    }
  }
}

// The lease cannot stop this hand-over, so the epochs must stop its commit.
TEST_F(HandOverLease, ThatAHiddenPauseHasKeptAliveGetsNothingAcknowledged) {
  attach();
  send_all(*sender);
  bed.run_for(100ms);
  b.host.pause();
  Machine& standby = clone(b);
  const ReceiveStream& successor = standby.open_receiver({kDurable});
  move_address(b, standby);
  const Duration pause = bed.run_until([&] { return successor.has_message(); });
  ASSERT_NE(pause, kForever);
  standby.host.kill();
  bed.filter = nullptr;
  b.host.disk().hide_time(pause);
  b.host.resume_from_suspension(pause);
  receiver->commit(receiver->receive().value().end);
  bed.run_for(2s);
  EXPECT_EQ(failure_of(*receiver), ErrorCode::fenced);
  EXPECT_EQ(receiver->acknowledged(), Cursor{});
  EXPECT_EQ(sender->acknowledged(), Cursor{});
}

}  // namespace
}  // namespace taketurns
