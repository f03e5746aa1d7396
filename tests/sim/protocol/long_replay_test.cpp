// A sender that repeats large messages digests them a slice in each pass.
#include "protocol/delivered_stream.h"

namespace taketurns {
namespace {

const StreamOptions kReplaying{.durable = true, .timeout = 1s, .resume_from = Cursor{}};
constexpr size_t kSize = 40 << 20;

class LongReplay : public DeliveredStream {
 protected:
  void deliver(bool finishes_too) {
    sink = &b.open_sink(kDurable);
    sender = &a.open_sender(b, kDurable);
    sender->send({large});
    if (finishes_too) sender->finish();
    ASSERT_NE(bed.run_until([&] { return sender->acknowledged().bytes == kSize; }), kForever);
    bed.run_for(100ms);
    delivered = sender->acknowledged();
    a.restart();
  }
  void reopen() { sender = &a.open_sender(b, kReplaying); }
  /// Makes passes until the queue has its digest. Returns how many.
  int count_passes() {
    int passes = 0;
    for (Core& core = dynamic_cast<Core&>(*a.transport); sender->queued().digest == 0 && passes < 1000; ++passes)
      core.poll(core.now());
    return passes;
  }

  std::vector<std::byte> large = random_bytes(kSize);
  Cursor delivered;
};

TEST_F(LongReplay, TakesManyPassesAndThenGoesOn) {
  deliver(false);
  reopen();
  bed.run_for(100ms);
  sender->send({large});
  EXPECT_EQ(sender->handed_over(), 0) << "the queue still holds the message";
  EXPECT_THAT(count_passes(), testing::AllOf(testing::Ge(8), testing::Le(12)));
  EXPECT_EQ(sender->queued(), delivered);
  sender->send({messages[2]});
  sender->finish();
  ASSERT_TRUE(finishes(*sender, *sink));
  EXPECT_TRUE(sink->messages == (std::vector{large, messages[2]}));
}

TEST_F(LongReplay, AnEndThatIsQueuedMeanwhileWaitsForIt) {
  deliver(false);
  reopen();
  bed.run_for(100ms);
  sender->send({large});
  sender->finish();
  EXPECT_TRUE(finishes(*sender, *sink));
}

TEST_F(LongReplay, FindsADifferenceInTheLastByte) {
  deliver(false);
  reopen();
  large.back() ^= std::byte{1};
  sender->send({large});
  sender->send({messages[2]});
  bed.run_for(500ms);
  EXPECT_EQ(failure_of(*sender), ErrorCode::diverged);
  EXPECT_EQ(sender->acknowledged().bytes, 0);
  EXPECT_EQ(sink->messages.size(), 1);
}

TEST_F(LongReplay, MayOutlastTheTimeout) {
  for (const bool had_finished : {false, true}) {
    wipe(a);
    wipe(b);
    deliver(had_finished);
    b.restart();
    sink = &b.open_sink({.durable = true, .timeout = kReplaying.timeout});
    reopen();
    sender->send({large});
    sender->finish();
    const Time began = bed.now();
    // The sender makes one pass in 200 ms, which is too short to count as a freeze.
    for (int passes = 0; sender->queued().digest == 0 && passes < 1000; ++passes) {
      a.host.pause();
      bed.run_for(200ms);
      a.host.resume();
    }
    EXPECT_GT(bed.now() - began, kReplaying.timeout);
    EXPECT_TRUE(finishes(*sender, *sink)) << had_finished;
  }
}

TEST_F(LongReplay, OfAFinishedStreamEndsOnlyWithItsReceiver) {
  deliver(true);
  for (const bool has_receiver : {false, true}) {
    a.restart();
    b.restart();
    if (has_receiver) b.open_sink(kDurable);
    reopen();
    sender->send({large});
    sender->finish();
    EXPECT_GE(count_passes(), 8);
    bed.run_for(5s);
    EXPECT_EQ(sender->state(), has_receiver ? StreamState::finished : StreamState::failed);
  }
}

}  // namespace
}  // namespace taketurns
