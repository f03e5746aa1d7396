#include "control/peak_rate.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Rate kGigabit = Rate::bits_per_second(1e9);
constexpr Bytes kPacket{1500};
constexpr Duration kTrip = 1ms;

class Peak : public testing::Test {
 protected:
  enum class Share : uint8_t {
    whole,
    steady,  ///< As under `fair`, where the flow's weight does not move.
    rising,  ///< It grows with the flow's weight.
  };

  /// A burst of so many round trips, at the lower of the flow's ceiling and `path`, which is the most that it gets.
  void carry(PeakRate& peak, Rate path, int trips, Share share = Share::whole) {
    now_ += 1s;
    peak.on_resume(kPacket, kTrip);
    peak.on_burst();
    for (int trip = 0; trip < trips; ++trip, now_ += kTrip) {
      if (peak.ceiling() > path) peak.on_queue();
      peak.on_sample(now_ - kTrip, now_, kTrip, kPacket, peak.ceiling() > path && share != Share::steady);
      const double part = share == Share::rising ? (trip + 1.0) / trips : 1;
      peak.on_received(std::min(path * part, peak.ceiling()) * kTrip);
    }
  }

  const Params params_{};
  Time now_;
};

TEST_F(Peak, IsNotFooledByAShapersBucketOnAShortPath) {
  constexpr Duration kShortTrip = 20us;
  constexpr Bytes kJumbo{9000};
  PeakRate peak(params_, kGigabit * 400, false);
  for (int burst = 0; burst < 3; ++burst, now_ += 1s) {
    peak.on_resume(kJumbo, kShortTrip, 150us);
    peak.on_burst();
    for (int trip = 0; trip < 3000; ++trip, now_ += kShortTrip) {
      peak.on_sample(now_ - kShortTrip, now_, kShortTrip, kJumbo * 4);
      peak.on_received(trip < 3 ? Bytes(43'000) : kGigabit * kShortTrip);
    }
    EXPECT_NEAR(peak.alone() / kGigabit, 1, 0.15);
    EXPECT_LT(peak.recent() / kGigabit, 1.6);
  }
}

TEST_F(Peak, FindsARateThatNobodyStatedWithinOneBurst) {
  PeakRate peak(params_, kGigabit * 400, false);
  carry(peak, kGigabit * 25, 50);
  EXPECT_NEAR(peak.alone() / kGigabit, 25, 0.1);
}

TEST_F(Peak, FindsAPathThatIsSlowerThanTheStatedNic) {
  PeakRate peak(params_, kGigabit * 4, true);
  for (int burst = 0; burst < 20; ++burst) carry(peak, kGigabit, 20);
  EXPECT_NEAR(peak.alone() / kGigabit, 1, 0.01);
  EXPECT_NEAR(peak.recent() / kGigabit, 1, 0.01);
}

TEST_F(Peak, DoesNotTakeAnOutageForASlowerPath) {
  for (const Duration outage : {1s, 30s, 3600s}) {
    for (const bool is_ack_held_up : {false, true}) {
      PeakRate peak(params_, kGigabit, true);
      carry(peak, kGigabit, 1);
      const Time before = std::exchange(now_, now_ + outage);
      if (is_ack_held_up) peak.on_sample(before - kTrip, now_ - kTrip, outage, kPacket);
      peak.on_received(kPacket);
      peak.on_queue();
      peak.on_sample(now_ - kTrip, now_, kTrip, kPacket);
      EXPECT_EQ(peak.ceiling(), kGigabit) << to_seconds(outage) << " s, " << is_ack_held_up;
    }
  }
}

TEST_F(Peak, DoesNotTakeACrowdForASlowerPath) {
  PeakRate peak(params_, kGigabit, true);
  for (int burst = 0; burst < 30; ++burst) carry(peak, kGigabit / 10, 20, Share::steady);
  EXPECT_EQ(peak.alone(), kGigabit);
  EXPECT_NEAR(peak.recent() / kGigabit, 0.1, 0.01);
}

TEST_F(Peak, DoesNotTakeACrowdForASlowerPathWhileItsShareRises) {
  for (const int trips : {20, 60, 200}) {
    PeakRate peak(params_, kGigabit, true);
    for (int burst = 0; burst < 30; ++burst) carry(peak, kGigabit / 10, trips, Share::rising);
    EXPECT_EQ(peak.alone(), kGigabit) << trips;
  }
}

TEST_F(Peak, GrowsUntilShortMessagesFitOneRoundTrip) {
  constexpr Bytes kMessage{500'000};
  PeakRate peak(params_, kGigabit * 400, false);
  for (int message = 0; message < 10; ++message) {
    peak.on_resume(kPacket, kTrip);
    peak.on_received(kMessage);
  }
  EXPECT_EQ(peak.recent(), kMessage / kTrip);
}

TEST_F(Peak, IsKeptThroughBurstsThatAreTooShortToMeasureARate) {
  PeakRate peak(params_, kGigabit * 400, false);
  carry(peak, kGigabit, 50);
  for (int message = 0; message < 30; ++message) carry(peak, kPacket / kTrip, 1);
  EXPECT_GT(peak.recent(), kGigabit * 0.8);
}

TEST_F(Peak, IsKeptThroughShortBurstsWithNoPauseBetweenThem) {
  PeakRate peak(params_, kGigabit, true);
  peak.on_resume(kPacket, kTrip);
  for (int burst = 0; burst < 50; ++burst, now_ += 3 * kTrip) {
    peak.on_burst();
    peak.on_sample(now_ - kTrip, now_, kTrip, kPacket);
    peak.on_received(kPacket * 10);
  }
  EXPECT_GT(peak.recent(), kGigabit * 0.8);
}

TEST_F(Peak, FindsASlowerPathThoughTheFlowNeverPauses) {
  PeakRate peak(params_, kGigabit * 20, true);
  carry(peak, kGigabit, 500);
  EXPECT_NEAR(peak.alone() / kGigabit, 1, 0.01);
}

TEST_F(Peak, ForgetsTheRateOfALinkThatHasBecomeSlower) {
  PeakRate peak(params_, kGigabit * 400, false);
  carry(peak, kGigabit * 10, 100);
  for (int burst = 0; burst < 60; ++burst) carry(peak, kGigabit, 100, Share::rising);
  EXPECT_LE(peak.alone(), kGigabit * 1.5);
  carry(peak, kGigabit * 10, 100);
  EXPECT_NEAR(peak.alone() / kGigabit, 10, 0.1);
}

TEST_F(Peak, ForgetsAStatedRateThatItNeverNearsThoughItNeverHasTheLink) {
  PeakRate peak(params_, kGigabit * 10, true);
  for (int burst = 0; burst < 40; ++burst) carry(peak, kGigabit, 100, Share::rising);
  for (int drain = 0; drain < 10; ++drain) peak.doubt_guess(params_.max_guess);
  peak.restore_guess(params_.max_guess);
  EXPECT_LE(peak.alone(), kGigabit * 1.5);
}

TEST_F(Peak, IsKeptWhileALongBurstWaitsForItsTurn) {
  PeakRate peak(params_, kGigabit * 400, false);
  carry(peak, kGigabit, 100);
  carry(peak, kGigabit / 20, 5000, Share::rising);
  EXPECT_NEAR(peak.alone() / kGigabit, 1, 0.01);
}

TEST_F(Peak, DoesNotTakeALevelShareForTheLinkWhileItsWeightIsLevelToo) {
  PeakRate peak(params_, kGigabit, true);
  peak.on_weight(1);
  carry(peak, kGigabit / 2, 500);
  EXPECT_EQ(peak.alone(), kGigabit);
}

TEST_F(Peak, KeepsOnlyAFewTimesItsShareOnceItsGuessIsInDoubt) {
  PeakRate peak(params_, kGigabit * 100, true);
  carry(peak, kGigabit, 40, Share::rising);
  for (int drain = 0; drain < 10; ++drain) peak.doubt_guess(4);
  EXPECT_EQ(peak.alone(), peak.best() * 4);
}

TEST_F(Peak, AGuessThatWasDoubtedInACrowdRecoversWithTheFlowsShare) {
  PeakRate peak(params_, kGigabit, true);
  carry(peak, kGigabit / 10, 100, Share::steady);
  for (int drain = 0; drain < 4; ++drain) peak.doubt_guess(params_.max_guess);
  EXPECT_NEAR(peak.alone() / kGigabit, 0.4, 0.02);
  carry(peak, kGigabit / 3, 100, Share::steady);
  peak.restore_guess(params_.max_guess);
  EXPECT_NEAR(peak.alone() / kGigabit, 1, 0.02);
}

}  // namespace
}  // namespace taketurns
