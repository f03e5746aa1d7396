// Applications that wait for each other show as stalled, and go on once one of them acts.
#include "protocol/two_machines.h"

namespace taketurns {
namespace {

using testing::HasSubstr;

const StreamOptions kImpatient{.timeout = 3s};

/// `a` has sent `b` a message, and flushes.
class Deadlock : public testing::Test, protected TwoMachines {
 protected:
  Deadlock() {
    sender.send({messages[0]});
    bed.run_for(50ms);
  }

  static void block(Stream& stream) { stream.set_blocked(true); }
  static void flush(SendStream& stream) {
    stream.set_flushing(true);
    block(stream);
  }
  void expect_only_a_stall(const char* cause) {
    bed.run_for(1s);
    EXPECT_EQ(sender.state(), StreamState::stalled);
    EXPECT_THAT(sender.status().stall_cause, HasSubstr(cause));
    EXPECT_FALSE(is_ever(StreamState::failed));
  }
  bool is_ever(StreamState state) {
    return bed.run_until([&] { return sender.state() == state; }, 30s) != kForever;
  }

  ReceiveStream& receiver = b.open_receiver({kImpatient});
  SendStream& sender = a.open_sender(b, kImpatient);
};

TEST_F(Deadlock, OfAFlushAndAReceiveStalls) {
  receiver.receive();
  flush(sender);
  block(receiver);
  expect_only_a_stall("waits for a commit");
}

TEST_F(Deadlock, ShowsIfAnEventLoopDeclaresOnlyItsFlush) {
  receiver.receive();
  sender.set_flushing(true);
  block(receiver);
  expect_only_a_stall("waits for a commit");
}

TEST_F(Deadlock, WithAReceiverThatWaitsOnAnotherStreamStalls) {
  a.open_sender(b, {}, "other");
  flush(sender);
  block(b.open_receiver({}, "other"));
  expect_only_a_stall("blocked on another stream");
  receiver.commit(receiver.receive().value().end);
  sender.set_flushing(false);
  sender.set_blocked(false);
  bed.run_for(1s);
  EXPECT_EQ(sender.state(), StreamState::flowing);
}

TEST_F(Deadlock, IsNoneIfThatStreamIsFromAThirdProcess) {
  a.open_sender(b, {}, "idle");
  b.open_receiver({}, "idle");
  bed.add_machine().open_sender(b, {}, "other");
  flush(sender);
  block(b.open_receiver({}, "other"));
  EXPECT_FALSE(is_ever(StreamState::stalled));
}

TEST_F(Deadlock, IsNoneIfThatStreamHasAThreadOfItsOwn) {
  a.open_sender(b, {}, "other");
  flush(sender);
  block(b.open_receiver({}, "other"));
  receiver.receive();
  EXPECT_FALSE(is_ever(StreamState::stalled));
}

TEST_F(Deadlock, OfAReplyThatIsFlushedBeforeTheRequestIsCommittedStalls) {
  receiver.receive();
  a.open_receiver({}, "reply");
  SendStream& reply = b.open_sender(a, kImpatient, "reply");
  reply.send({messages[0]});
  flush(sender);
  flush(reply);
  bed.run_for(1500ms);
  EXPECT_EQ(sender.state(), StreamState::stalled);
  EXPECT_EQ(reply.state(), StreamState::stalled);
  EXPECT_FALSE(is_ever(StreamState::failed));
}

TEST_F(Deadlock, IsNoneBetweenIdleStreams) {
  receiver.receive();
  b.open_sender(a, {}, "reply");
  block(a.open_receiver({}, "reply"));
  block(receiver);
  EXPECT_FALSE(is_ever(StreamState::stalled));
}

}  // namespace
}  // namespace taketurns
