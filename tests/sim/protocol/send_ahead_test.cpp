#include "context/send_ahead.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

class SendingAhead : public testing::Test {
 protected:
  // Sleeps for `time` as planned.
  void wait(Duration time) {
    Timer timer(clock_, [] {});
    timer.set(clock_.now() + time);
    clock_.advance(clock_.sleep());
  }
  void be_absent(Duration time, int times = 10) {
    for (int count = 0; count < times; ++count) {
      wait({});
      clock_.advance(clock_.now() + time);
    }
  }
  void start_queueing(Duration absence = 5ms) {
    be_absent(absence);
    ahead_.on_delivered(20ms);
  }
  // Sends batches at once for as long as there is room, of which the part `kept` stays in the host. Returns how much.
  Duration fill(double kept = 1, Duration capacity = 1s) {
    constexpr Duration kBatch = 100us;
    Duration sent{};
    for (; ahead_.is_queueing() && ahead_.room_at() <= clock_.now(); sent += kBatch) {
      ahead_.on_measured(from_seconds(to_seconds(sent) * kept), capacity);
      ahead_.on_sent(kBatch);
    }
    return sent;
  }

  Clock clock_{Time(1h)};
  const Params params_{};
  SendAhead ahead_{clock_, params_, 10ms};
};

TEST_F(SendingAhead, AQuietHostQueuesNothing) {
  start_queueing(300us);
  EXPECT_FALSE(ahead_.is_queueing());
  EXPECT_EQ(ahead_.extra_window(), 0ms);
  EXPECT_EQ(ahead_.own_wait(3ms), 3ms);
}

TEST_F(SendingAhead, TheQueueBridgesTheLongestAbsence) {
  start_queueing(5ms);
  const Duration queued = fill();
  EXPECT_GE(queued, 5ms);
  EXPECT_LE(queued, 6ms);
  EXPECT_GE(ahead_.extra_window(), queued);
}

TEST_F(SendingAhead, TheQueueFitsASwitchsBufferHoweverLongTheAbsence) {
  start_queueing(100ms);
  EXPECT_LT(fill(), 9ms);
}

TEST_F(SendingAhead, TheQueueFitsASmallSocketBuffer) {
  start_queueing();
  EXPECT_LE(fill(1, 2ms), 2ms);
}

TEST_F(SendingAhead, PacketsThatAreStuckInTheHostHoldNothingBack) {
  start_queueing();
  ahead_.on_measured(100ms, 1s);
  EXPECT_LE(ahead_.room_at(), clock_.now());
  EXPECT_EQ(ahead_.own_wait({}), 0ms);
}

TEST_F(SendingAhead, RareAbsencesAreNotWorthAQueue) {
  for (int second = 0; second < 20; ++second) {
    wait(1s);
    be_absent(3ms, 1);
    EXPECT_FALSE(ahead_.host_is_busy());
  }
}

TEST_F(SendingAhead, AShaperMayHoldABatchForLongerThanTheQueueShows) {
  start_queueing();
  fill();
  ahead_.on_measured(3ms, 1s);
  EXPECT_GE(ahead_.own_wait(5ms), 3500us);
  EXPECT_LE(ahead_.own_wait(5ms), 4ms);
}

TEST_F(SendingAhead, AFreezeIsNoSignOfABusyHost) {
  start_queueing(2s);
  EXPECT_FALSE(ahead_.host_is_busy());
}

TEST_F(SendingAhead, AbsencesAreRememberedForSecondsAndThenForgotten) {
  be_absent(5ms);
  for (int second = 0; second < 2; ++second) wait(1s);
  EXPECT_TRUE(ahead_.host_is_busy());
  for (int second = 0; second < 4; ++second) wait(1s);
  EXPECT_FALSE(ahead_.host_is_busy());
}

TEST_F(SendingAhead, TheQueueIsEarnedByDelivering) {
  be_absent(8ms);
  ahead_.on_delivered(500us);
  EXPECT_FALSE(ahead_.is_queueing());
  ahead_.on_delivered(750us);
  EXPECT_TRUE(ahead_.is_queueing());
  EXPECT_LT(fill(), 4ms);
}

TEST_F(SendingAhead, ContentionEndsItUntilTheQueueHasDrained) {
  start_queueing();
  fill();
  ahead_.on_contention();
  EXPECT_FALSE(ahead_.is_queueing());
  EXPECT_EQ(ahead_.extra_window(), 0ms);
  EXPECT_GT(ahead_.room_at(), clock_.now() + 4ms);
}

TEST_F(SendingAhead, OneThatIsAheadOfAnEqualShareWaitsOutANeighboursAbsence) {
  be_absent(5ms);
  ahead_.on_resume();
  wait(20ms);
  ahead_.on_delivered(20ms);
  ahead_.on_contention();
  ahead_.on_delivered(4ms);
  EXPECT_FALSE(ahead_.is_queueing());
  ahead_.on_delivered(2ms);
  EXPECT_TRUE(ahead_.is_queueing());
}

TEST_F(SendingAhead, OneThatHasYieldedTakesOverAtOnce) {
  be_absent(5ms);
  ahead_.on_resume();
  wait(20ms);
  ahead_.on_delivered(2ms);
  ahead_.on_contention();
  ahead_.on_delivered(2ms);
  EXPECT_TRUE(ahead_.is_queueing());
}

TEST_F(SendingAhead, ItsOwnQueueIsAllowedForAndLittleMore) {
  start_queueing();
  const Duration queued = fill();
  wait(2ms);
  // What the stated rate gives may be far off either way, and the measured queue then counts.
  EXPECT_GE(ahead_.own_wait({}), queued - 2ms);
  EXPECT_LE(ahead_.own_wait({}), queued - 2ms + 300us);
  EXPECT_LE(ahead_.own_wait(queued - 2ms), queued - 2ms + 300us);
  EXPECT_LE(ahead_.own_wait(1s), queued - 2ms + 300us + ahead_.blind_lead());
}

TEST_F(SendingAhead, ANicThatIsFasterThanStatedSuspendsItAfterAShortBurst) {
  start_queueing();
  EXPECT_LT(fill(0), 1600us);
  EXPECT_FALSE(ahead_.is_queueing());
  wait(params_.ahead_retry);
  start_queueing();
  EXPECT_TRUE(ahead_.is_queueing());
}

TEST_F(SendingAhead, ALateReceiverWidensTheWindowEvenOnAQuietHost) {
  ahead_.on_delivered(20ms);
  ahead_.on_late_reply(100us);
  EXPECT_EQ(ahead_.extra_window(), 0ms);
  ahead_.on_late_reply(4ms);
  EXPECT_EQ(ahead_.extra_window(), 10ms);
  EXPECT_FALSE(ahead_.is_queueing());
}

}  // namespace
}  // namespace taketurns
