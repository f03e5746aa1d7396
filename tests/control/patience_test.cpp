#include "control/patience.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using enum Patience::Competitor;

class Patient : public testing::Test {
 protected:
  static constexpr Seconds kSoloTime = 100ms;

  Seconds limit() const { return patience_.limit(kSoloTime, 1ms); }
  void end_burst(Seconds queue, bool has_claimed) {
    patience_.on_waited(kSoloTime, queue);
    patience_.on_served(kSoloTime, has_claimed);
    patience_.on_burst();
  }

  const Params params_{};
  Patience patience_{params_};
  const Seconds first_limit_ = limit();
};

TEST_F(Patient, AtFirstLeavesABurstTimeToKeepItsBound) { EXPECT_LT(first_limit_, kSoloTime / 2); }

TEST_F(Patient, TrustsAQueueBehindWhichItsTurnCameAndThenForgetsIt) {
  end_burst(1ms, false);
  EXPECT_GT(patience_.trusted_queue(), 1ms);
  for (int burst = 0; burst < 100; ++burst) end_burst({}, false);
  EXPECT_LT(patience_.trusted_queue(), 1us);
}

TEST_F(Patient, LearnsNothingFromAWaitThatAClaimEnded) {
  end_burst(1ms, true);
  EXPECT_EQ(patience_.trusted_queue(), Seconds{});
}

TEST_F(Patient, LearnsNothingFromABurstThatMetAFullBuffer) {
  patience_.on_sawtooth();
  end_burst(1ms, false);
  EXPECT_EQ(patience_.trusted_queue(), Seconds{});
}

TEST_F(Patient, ConfirmsACompetitorAtOnceIfItsWindowGrowsDuringAProbe) {
  end_burst(1ms, false);
  patience_.on_queue_grown();
  EXPECT_EQ(patience_.competitor(), confirmed);
  EXPECT_EQ(patience_.trusted_queue(), Seconds{});
}

TEST_F(Patient, ConfirmsACompetitorByTheThirdProbeAndForgetsItOnceBurstsNeedNoClaim) {
  for (const Patience::Competitor expected : {suspected, suspected, confirmed}) {
    patience_.on_queue_held();
    end_burst(1ms, true);
    EXPECT_EQ(patience_.competitor(), expected);
    EXPECT_LT(limit(), first_limit_);
  }
  for (int burst = 0; burst < 3; ++burst) end_burst({}, false);
  EXPECT_EQ(patience_.competitor(), none);
}

TEST_F(Patient, GrowsWithEachDrainedQueueButNotWithoutLimit) {
  patience_.on_neighbours_yielded();
  EXPECT_GT(limit(), first_limit_);
  for (int probe = 0; probe < 100; ++probe) patience_.on_neighbours_yielded();
  EXPECT_LT(limit(), 3 * kSoloTime);
}

}  // namespace
}  // namespace taketurns
