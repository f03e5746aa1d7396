#include "control/policer_rests.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// A flow that would send at twice the rate of its policer. Rates are in packets a second.
class RestsOfAFlow : public testing::Test {
 protected:
  /// Returns the part of the time in which the bucket held tokens for a few packets. Every 200 ms, TCP takes them all.
  double send(Duration time, bool has_tcp = false) {
    Seconds with_tokens{};
    for (const Time end = now_ + time; now_ < end;) {
      const Duration gap = from_seconds(1 / std::min(rests_.limit(), 2 * kRate));
      now_ += gap;
      tokens_ = std::min(tokens_ + kRate * to_seconds(gap), 500.0);
      if (has_tcp && now_.time_since_epoch() % 200ms < 1ms) taken_by_tcp_ += std::exchange(tokens_, 0);
      if (tokens_ > 10) with_tokens += gap;
      if (tokens_ < 1) {
        rests_.on_lost(1, now_);
        continue;
      }
      --tokens_;
      ++delivered_;
      rests_.on_delivered(1, now_);
    }
    return with_tokens / time;
  }

  static constexpr double kRate = 16'000;
  Time now_;
  PolicerRests rests_{now_};
  double tokens_ = 0;
  double delivered_ = 0;
  double taken_by_tcp_ = 0;
};

TEST_F(RestsOfAFlow, LeaveTokensForANewcomerAndCostALoneFlowLittle) {
  EXPECT_GT(send(10s), 0.8);
  EXPECT_GT(delivered_, 0.97 * 10 * kRate);
}

TEST_F(RestsOfAFlow, AreDeeperBesideAnotherSenderUntilItHasGone) {
  send(10s, true);
  EXPECT_GT(taken_by_tcp_, 0.12 * 10 * kRate);
  send(1500ms);
  delivered_ = 0;
  send(3s);
  EXPECT_GT(delivered_, 0.95 * 3 * kRate);
}

TEST_F(RestsOfAFlow, EndWithTheHeavyLoss) {
  for (const int lost_one_in : {50, 1'000'000}) {
    send(2s);
    ASSERT_LT(rests_.limit(), 4 * kRate);
    for (int packet = 1; packet < 5 * kRate; ++packet) {
      now_ += from_seconds(1 / kRate);
      packet % lost_one_in == 0 ? rests_.on_lost(1, now_) : rests_.on_delivered(1, now_);
    }
    EXPECT_TRUE(std::isinf(rests_.limit())) << lost_one_in;
  }
}

TEST_F(RestsOfAFlow, NeverHoldBackAJobThatPauses) {
  for (int burst = 0; burst < 20; ++burst) {
    send(250ms);
    ASSERT_TRUE(std::isinf(rests_.limit()));
    now_ += 100ms;
    rests_.on_resume(now_);
  }
}

}  // namespace
}  // namespace taketurns
