#include "control/policer_limit.h"

#include <gtest/gtest.h>

#include <functional>
#include <utility>

#include "base/random.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Rate kNic = Rate::bits_per_second(4e9);
constexpr Bytes kPacket{1500};

class Policed : public testing::Test {
 protected:
  struct Outcome {
    Rate delivered;
    double loss;
  };

  /// Sends at the limit for that long. `chance_of_loss` is given the rate.
  Outcome send(Duration time, const std::function<double(Rate)>& chance_of_loss) {
    int sent = 0;
    int lost = 0;
    for (const Time end = now_ + time; now_ < end; ++sent) {
      const Rate rate = limit_.limit().value_or(nic_);
      now_ += kPacket / rate;
      if (random_.chance(chance_of_loss(rate))) {
        ++lost;
        limit_.on_lost(kPacket, now_);
      } else {
        limit_.on_received(kPacket, now_, now_, kPacket, nic_);
      }
    }
    return {kPacket * (sent - lost) / time, static_cast<double>(lost) / sent};
  }

  static double policer(Rate rate) { return std::max(0.0, 1 - kNic / 20 / rate); }

  /// As `policer`, with a bucket that holds this long of its rate and is full at first. It passes or drops whole
  /// batches.
  auto policer_with_bucket(Seconds depth) {
    constexpr int kBatch = 32;
    const Bytes full = kNic / 20 * depth;
    return [this, full, tokens = full, last = now_, count = 0, passes = true](Rate) mutable {
      if (count++ % kBatch == 0) {
        tokens = std::min(full, tokens + kNic / 20 * (now_ - std::exchange(last, now_)));
        passes = tokens >= kPacket * kBatch;
        if (passes) tokens -= kPacket * kBatch;
      }
      return passes ? 0.0 : 1.0;
    };
  }

  const Params params_{};
  PolicerLimit limit_{params_};
  Rate nic_ = kNic;
  Random random_{1};
  Time now_;
};

TEST_F(Policed, SettlesJustUnderAPolicersRate) {
  const Outcome outcome = send(5s, policer);
  EXPECT_GT(outcome.delivered, kNic / 20 * params_.policer_margin);
  EXPECT_LT(outcome.loss, 0.1);
}

TEST_F(Policed, IsNotMisledByABucketThatFilledDuringAStall) {
  send(12ms, policer);
  send(6ms, [](Rate) { return 0.1; });
  const Outcome outcome = send(5s, policer);
  EXPECT_LT(outcome.loss, 0.1);
  EXPECT_LT(limit_.limit(), kNic / 10);
}

// Such a limit is as low as one that an outage leaves, and a flow that keeps to it loses nothing for a long time.
TEST_F(Policed, SeldomFloodsAVerySlowPolicer) {
  for (const double bits : {0.5e6, 1e6, 2e6}) {
    const Rate allowed = Rate::bits_per_second(bits);
    limit_.on_receiver_overflow(now_);
    const auto slow_policer = [&, tokens = Bytes(), last = now_](Rate) mutable {
      tokens = std::min(kPacket * 12, tokens + allowed * (now_ - std::exchange(last, now_)));
      if (tokens < kPacket) return 1.0;
      tokens -= kPacket;
      return 0.0;
    };
    nic_ = allowed * 100;
    EXPECT_LT(send(120s, slow_policer).loss, 0.5) << bits;
  }
}

class PolicedWithBucket : public Policed, public testing::WithParamInterface<int> {};

// TCP cannot get through a bucket that is always empty.
TEST_P(PolicedWithBucket, DoesNotTakeItForThePolicersRate) {
  auto bucket = policer_with_bucket(GetParam() * 1ms);
  send(1s, std::ref(bucket));
  const Outcome outcome = send(3s, std::ref(bucket));
  EXPECT_LT(outcome.loss, 0.05);
  EXPECT_GT(outcome.delivered, kNic / 20 * params_.policer_margin);
}

INSTANTIATE_TEST_SUITE_P(, PolicedWithBucket, testing::Values(5, 50, 100, 150, 200, 500, 1000));

TEST_F(Policed, LeavesAShareToASenderThatShowsOnlyAfterEachTimeout) {
  send(200ms, policer);
  const auto beside_tcp = [&](Rate rate) { return now_.time_since_epoch() % 200ms < 10ms ? 0.2 : policer(rate); };
  send(200ms, beside_tcp);
  const Outcome outcome = send(5s, beside_tcp);
  EXPECT_LT(outcome.delivered, kNic / 20 * 0.6);
  EXPECT_GT(outcome.delivered, kNic / 20 * 0.45);
}

// Its NIC is no faster than the policer, so it loses nothing until a neighbour comes.
TEST_F(Policed, DoesNotTakeWhatANeighbourLeftForThePolicersRate) {
  send(500ms, [](Rate) { return 0; });
  send(50ms, [](Rate rate) { return std::max(0.0, 1 - kNic / 3 / rate); });
  ASSERT_TRUE(limit_.limit());
  limit_.on_resume(now_ += 100ms, true);
  EXPECT_GT(send(20ms, [](Rate) { return 0; }).delivered, kNic / 1.5);
}

TEST_F(Policed, DoesNotTakeDataThatWasQueuedAheadForAHigherRate) {
  send(1s, policer);
  nic_ = kNic / 20;
  limit_.on_lost(kPacket, now_);
  for (int queued = 0; queued < 400; ++queued) {
    now_ += kPacket / (nic_ * 3);
    limit_.on_received(kPacket, now_, now_, kPacket, nic_);
  }
  limit_.on_resume(now_ += 100ms, true);
  EXPECT_LT(limit_.limit(), nic_ * 1.1);
}

TEST_F(Policed, ForgetsALimitWhenTheLossTurnsOutToBeAnOverflow) {
  send(100ms, [](Rate) { return 0.9; });
  ASSERT_TRUE(limit_.limit());
  limit_.on_high_queue();
  EXPECT_FALSE(limit_.limit());
}

TEST_F(Policed, LosesLittleRateToABadCable) {
  EXPECT_GT(send(1s, [](Rate) { return 0.02; }).delivered, kNic * 0.95);
}

TEST_F(Policed, DropsALimitIfSendingAboveItLosesNoMore) {
  EXPECT_GT(send(1s, [](Rate) { return 0.09; }).delivered, kNic * 0.85);
}

TEST_F(Policed, DoesNotSlowDownForHeavyLossThatSlowingDoesNotCure) {
  for (const double loss : {0.15, 0.25, 0.4}) {
    EXPECT_GT(send(5s, [&](Rate) { return loss; }).delivered, kNic * (0.9 * (1 - loss))) << loss;
  }
}

TEST_F(Policed, KeepsInMindACableWhoseLossesAreReportedLate) {
  send(200ms, [](Rate) { return 0.25; });
  ASSERT_FALSE(limit_.limit());
  for (int round = 0; round < 20; ++round) {
    send(7ms, [](Rate) { return 0; });
    send(13ms, [](Rate) { return 0.25; });
    ASSERT_FALSE(limit_.limit()) << round;
  }
}

TEST_F(Policed, DoesNotTakeAFewLuckyPacketsOfASlowFlowForACure) {
  nic_ = Rate::bits_per_second(10e6);
  const auto cable = [count = 0](Rate) mutable { return ++count % 4 == 0 ? 1.0 : 0.0; };
  while (!limit_.limit()) send(10ms, cable);
  for (int lucky = 0; lucky < 20; ++lucky) send(1ns, [](Rate) { return 0; });
  send(800ms, cable);
  EXPECT_FALSE(limit_.limit());
}

TEST_F(Policed, FindsAPolicerThatFollowsABadCable) {
  send(1s, [](Rate) { return 0.25; });
  EXPECT_LT(send(3s, policer).loss, 0.1);
}

TEST_F(Policed, FollowsAPolicerWhoseRateFallsTenfold) {
  send(1s, policer);
  const auto slower = [](Rate rate) { return policer(rate * 10); };
  send(2s, slower);
  EXPECT_LT(send(5s, slower).loss, 0.15);
}

TEST_F(Policed, HasItsRateBackSoonAfterLongAndHeavyLoss) {
  send(20s, [](Rate) { return 0.5; });
  send(1s, [](Rate) { return 0; });
  EXPECT_GT(send(1s, [](Rate) { return 0; }).delivered, kNic * 0.95);
  send(3s, [](Rate) { return 0; });
  EXPECT_FALSE(limit_.limit());
}

TEST_F(Policed, HasItsRateBackSoonAfterAPolicerHasGone) {
  send(20s, policer);
  ASSERT_TRUE(limit_.limit());
  ASSERT_LT(limit_.limit(), kNic / 10);
  send(5s, [](Rate) { return 0; });
  EXPECT_FALSE(limit_.limit());
}

TEST_F(Policed, ForgetsALimitThoughItsBurstsAreTooShortToRaiseIt) {
  send(200ms, policer);
  ASSERT_TRUE(limit_.limit());
  for (int burst = 0; burst < 11; ++burst) {
    limit_.on_resume(now_ += 200ms, true);
    send(2ms, [](Rate) { return 0; });
  }
  EXPECT_FALSE(limit_.limit());
}

TEST_F(Policed, KeepsALimitThroughOneLongPause) {
  send(200ms, policer);
  limit_.on_resume(now_ += 10s, true);
  EXPECT_TRUE(limit_.limit());
}

}  // namespace
}  // namespace taketurns
