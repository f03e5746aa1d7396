// Applications that wait for each other go on, or stall with what they wait for.
#include "engine/stream_calls.h"
#include "protocol/two_machines.h"
#include "stream/outbox.h"

namespace taketurns {
namespace {

class MutualWaits : public testing::Test, protected TwoMachines {
 protected:
  static constexpr Bytes kLimit{10'000};
  static Payload owned(size_t size) { return Payload::copy_of(random_bytes(size)); }
};

TEST_F(MutualWaits, QueueGrowsThoughAllThatItHoldsWasSent) {
  b.open_receiver();
  SendCalls calls(a.open_sender(b), kLimit, kLimit * 2);
  calls.send(owned(8));
  EXPECT_NEAR(to_seconds(bed.run_until([&] { return calls.is_ready_for(kLimit); })), 1, 0.01);
}

TEST_F(MutualWaits, QueueGrowsBeforeTheReceiverOpens) {
  SendCalls calls(a.open_sender(b), kLimit, kLimit * 2);
  calls.send(owned(8));
  EXPECT_NE(bed.run_until([&] { return calls.is_ready_for(kLimit); }), kForever);
}

TEST_F(MutualWaits, QueueDoesNotGrowForASteadyReader) {
  ReceiveStream& receiver = b.open_receiver();
  SendCalls calls(a.open_sender(b), kLimit, kLimit * 10);
  for (int step = 0; step < 10; ++step) {
    int queued = 0;
    for (; calls.is_ready_for(Bytes(4000)); ++queued) calls.send(owned(4000));
    EXPECT_EQ(queued, step == 0 ? 2 : 1);
    EXPECT_EQ(bed.run_until([&] { return calls.is_ready_for(Bytes(4000)); }, 500ms), kForever);
    ASSERT_TRUE(receiver.receive());
    bed.run_for(250ms);
  }
}

TEST_F(MutualWaits, DurableSenderHasNoRoomWhileTooMuchIsUncommitted) {
  ReceiveStream& receiver = b.open_receiver({kDurable});
  SendStream& sender = a.open_sender(b, kDurable);
  SendCalls calls(sender, kLimit, kLimit * 100, kLimit * 3);
  Cursor last;
  const auto step = [&] {
    if (calls.is_ready_for(Bytes(1000))) calls.send(owned(1000));
    while (const std::optional<Message> message = receiver.receive()) last = message->end;
    return Bytes(sender.queued().bytes) > kLimit * 4;
  };
  EXPECT_EQ(bed.run_until(step, 3s), kForever);
  sender.set_blocked(true);
  receiver.set_blocked(true);
  EXPECT_EQ(bed.run_until(step, 2s), kForever);
  EXPECT_THAT(sender.status().stall_cause, testing::HasSubstr("uncommitted_limit"));
  receiver.commit(last);
  EXPECT_LT(bed.run_until(step), 100ms);
}

TEST_F(MutualWaits, EphemeralSenderKeepsNothingForACommit) {
  ReceiveStream& receiver = b.open_receiver();
  SendCalls calls(a.open_sender(b), kLimit, kLimit, Bytes(0));
  for (int count = 0; count < 100; ++count) {
    ASSERT_NE(bed.run_until([&] { return receiver.receive(), calls.is_ready_for(Bytes(1000)); }), kForever);
    calls.send(owned(1000));
  }
}

/// A sender that flushes one message, and a receiver that has taken it.
class Flushing : public MutualWaits {
 protected:
  Flushing() {
    sender.send(owned(8));
    sender.set_flushing(true);
    sender.set_blocked(true);
    bed.run_for(50ms);
    first = receiver.receive().value().end;
  }

  ReceiveStream& receiver = b.open_receiver({{.timeout = 3s}});
  SendStream& sender = a.open_sender(b, {.timeout = 3s});
  Cursor first;
};

TEST_F(Flushing, AgainstAReceiverThatWaitsForMoreStallsUntilItCommits) {
  receiver.set_blocked(true);
  bed.run_for(1300ms);
  EXPECT_EQ(sender.state(), StreamState::stalled);
  EXPECT_THAT(receiver.status().stall_cause, testing::HasSubstr("waits for a commit"));
  bed.run_for(10s);
  EXPECT_EQ(sender.state(), StreamState::stalled);
  receiver.commit(first);
  bed.run_for(1s);
  EXPECT_EQ(sender.state(), StreamState::flowing);
}

TEST_F(Flushing, AgainstASlowReceiverFlows) {
  EXPECT_EQ(bed.run_until([&] { return sender.state() != StreamState::flowing; }), kForever);
}

TEST_F(Flushing, AgainstAReceiverThatCommitsOnAnotherThreadFlows) {
  receiver.set_blocked(true);
  receiver.commit(first);
  sender.set_blocked(false);
  sender.send(owned(8));
  sender.set_blocked(true);
  bed.run_for(50ms);
  ASSERT_TRUE(receiver.receive());
  EXPECT_EQ(bed.run_until([&] { return sender.state() != StreamState::flowing; }), kForever);
}

/// Three workers in a ring, each with a message that the next has not taken.
class WorkerRing : public MutualWaits {
 protected:
  WorkerRing() {
    const std::array workers{&a, &b, &bed.add_machine()};
    for (size_t i = 0; i < workers.size(); ++i) {
      workers[i]->open_receiver({{.timeout = 5s}});
      senders.push_back(&workers[i]->open_sender(*workers[(i + 1) % workers.size()], {.timeout = 5s}));
      senders.back()->send(owned(8));
    }
  }
  size_t count(StreamState state) const { return std::ranges::count(senders, state, &SendStream::state); }

  std::vector<SendStream*> senders;
};

TEST_F(WorkerRing, InWhichAllAreBlockedStallsAndFailsOnlyAtTheGrownLimit) {
  for (SendStream* sender : senders) sender->set_blocked(true);
  bed.run_for(4s);
  EXPECT_EQ(count(StreamState::stalled), 3);
  bed.run_for(4s);
  EXPECT_EQ(count(StreamState::stalled), 3);
  for (SendStream* sender : senders) dynamic_cast<Outbox*>(sender)->note_full_queue(true);
  bed.run_for(1s);
  ASSERT_EQ(count(StreamState::failed), 3);
  EXPECT_THAT(senders[0]->status().error->what(), testing::HasSubstr("none of them receives"));
}

TEST_F(WorkerRing, InWhichOneComputesFlows) {
  for (SendStream* sender : {senders[0], senders[1]}) sender->set_blocked(true);
  EXPECT_EQ(bed.run_until([&] { return count(StreamState::flowing) < 3 && count(StreamState::opening) == 0; }),
            kForever);
}

}  // namespace
}  // namespace taketurns
