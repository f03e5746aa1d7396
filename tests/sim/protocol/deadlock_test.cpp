// Applications that can do nothing but wait for each other fail at the timeout, and no others do.
#include <gtest/gtest-spi.h>

#include "protocol/two_machines.h"
#include "stream/stream_end.h"

namespace taketurns {
namespace {

using testing::HasSubstr;

const StreamOptions kHasty{.timeout = 3s};

/// `a` has sent `b` a message, and flushes.
class Deadlock : public testing::Test, protected TwoMachines {
 protected:
  Deadlock() {
    sender.send({messages[0]});
    bed.run_for(50ms);
  }

  /// The process has no other thread. It waits in calls of this length, one after another.
  void block(Stream& stream, Duration length = kForever) {
    stream.set_blocked(true);
    dynamic_cast<StreamEnd&>(stream).set_wait_probe([this, length, began = bed.now()] {
      return length == kForever ? length : length - (bed.now() - began) % length;
    });
  }
  void flush(SendStream& stream, Duration length = kForever) {
    stream.set_flushing(true);
    block(stream, length);
  }
  void expect_a_stall_and_a_failure(const char* cause) {
    bed.run_for(1s);
    EXPECT_EQ(sender.state(), StreamState::stalled);
    EXPECT_THAT(sender.status().stall_cause, HasSubstr(cause));
    EXPECT_NEAR(to_seconds(bed.run_until([&] { return failure_of(receiver) == ErrorCode::aborted; })), 3, 0.5);
    ASSERT_EQ(failure_of(sender), ErrorCode::aborted);
    EXPECT_THAT(sender.status().error->what(), HasSubstr(cause));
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

  ReceiveStream& receiver = b.open_receiver({kHasty});
  SendStream& sender = a.open_sender(b, kHasty);
};

TEST_F(Deadlock, OfAFlushAndAReceiveFails) {
  receiver.receive();
  flush(sender);
  block(receiver);
  expect_a_stall_and_a_failure("waits for a commit");
}

TEST_F(Deadlock, OnlyStallsIfTheFlushHasADeadline) {
  receiver.receive();
  flush(sender, 7s);
  block(receiver);
  expect_only_a_stall("waits for a commit");
}

TEST_F(Deadlock, OnlyStallsIfTheReceiverHasASignalHandler) {
  a.open_sender(b, {}, "other");
  flush(sender);
  block(b.open_receiver({}, "other"), WaitToken::kUntilASignal);
  expect_only_a_stall("blocked on another stream");
}

TEST_F(Deadlock, ShowsIfAnEventLoopDeclaresOnlyItsFlush) {
  receiver.receive();
  sender.set_flushing(true);
  block(receiver);
  expect_only_a_stall("waits for a commit");
}

TEST_F(Deadlock, IsNoneIfTheReceiveEndsFirst) {
  receiver.receive();
  flush(sender);
  block(receiver, 10s);
  EXPECT_FALSE(is_ever(StreamState::failed));
}

TEST_F(Deadlock, IsNoneIfEachFlushEndsWithinTheTimeout) {
  receiver.receive();
  flush(sender, 2900ms);
  block(receiver);
  EXPECT_FALSE(is_ever(StreamState::failed));
}

TEST_F(Deadlock, IsNoneIfACallbackCouldEndIt) {
  receiver.receive();
  flush(sender);
  block(receiver);
  a.open_sink({}, "with a callback");
  b.open_sender(a, {}, "with a callback");
  EXPECT_FALSE(is_ever(StreamState::failed));
}

TEST_F(Deadlock, IsNoneOnceAnotherThreadHasWoken) {
  receiver.receive();
  flush(sender);
  block(receiver);
  bed.run_for(2s);
  dynamic_cast<StreamEnd&>(receiver).set_wait_probe([] { return Duration{}; });
  EXPECT_FALSE(is_ever(StreamState::failed));
}

TEST_F(Deadlock, WithAReceiverThatWaitsOnAnotherStreamFails) {
  a.open_sender(b, {}, "other");
  flush(sender);
  block(b.open_receiver({}, "other"));
  expect_a_stall_and_a_failure("blocked on another stream");
}

TEST_F(Deadlock, IsNoneIfThatStreamIsFromAThirdProcess) {
  a.open_sender(b, {}, "idle");
  b.open_receiver({}, "idle");
  bed.add_machine().open_sender(b, {}, "other");
  flush(sender);
  block(b.open_receiver({}, "other"));
  EXPECT_FALSE(is_ever(StreamState::stalled));
}

TEST_F(Deadlock, IsNoneIfThatStreamIsPolled) {
  a.open_sender(b, {}, "other");
  flush(sender);
  block(b.open_receiver({}, "other"), 5s);
  EXPECT_FALSE(is_ever(StreamState::stalled));
}

TEST_F(Deadlock, OfAReplyThatIsFlushedBeforeTheRequestIsCommittedFails) {
  receiver.receive();
  a.open_receiver({}, "reply");
  SendStream& reply = b.open_sender(a, kHasty, "reply");
  reply.send({messages[0]});
  flush(sender);
  flush(reply);
  bed.run_for(1500ms);
  EXPECT_EQ(sender.state(), StreamState::stalled);
  EXPECT_EQ(reply.state(), StreamState::stalled);
  EXPECT_LT(bed.run_until([&] { return failure_of(sender) || failure_of(reply); }), 3s);
}

// Nothing shows whether such a process would ever act.
TEST_F(Deadlock, OpenBugDoesNotFailBesideAThreadThatIsAwake) {
  receiver.receive();
  flush(sender);
  receiver.set_blocked(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_ever(StreamState::failed)), "");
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
