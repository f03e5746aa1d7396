#include <gmock/gmock.h>

#include "control/burst_tracker.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// A job whose burst is a small bucket and a large one, with a solo time of 80 ms. It has run three iterations.
class Computing : public testing::Test {
 protected:
  static constexpr Rate kLink = Rate::bits_per_second(1e9);
  static constexpr Bytes kSmall{1'000'000};
  static constexpr Bytes kLarge{9'000'000};

  Computing() {
    for (int iteration = 0; iteration < 3; ++iteration) play({kSmall, kLarge});
  }

  /// Returns the size that was expected.
  Bytes play(std::initializer_list<Bytes> buckets) {
    for (const Bytes bucket : buckets) {
      deliver();
      now_ += 100ms;
      hand_over(bucket);
    }
    const Bytes expected = tracker_.statistics().expected_size;
    tracker_.set_computing(false, now_);
    deliver();
    return expected;
  }

  void hand_over(Bytes size) {
    tracker_.set_computing(true, now_);
    tracker_.on_queued(part_, size, now_);
  }

  void deliver() {
    while (part_.backlog > Bytes()) {
      const Bytes step = std::min(part_.backlog, Bytes(50'000));
      tracker_.on_acknowledged(part_, step, now_ += step / kLink);
    }
  }

  void starve(Duration time) {
    for (const Time end = now_ + time; now_ < end;) tracker_.on_path_alive(now_ += 1ms);
  }

  BurstProgress progress() const { return tracker_.progress().value(); }

  BurstTracker tracker_;
  BurstPart part_;
  Time now_{1h};
};

TEST_F(Computing, GivesWayUntilTheJobWaitsAndAgesFromTheLastHandOver) {
  hand_over(kSmall);
  starve(100ms);
  EXPECT_TRUE(progress().overlapped);
  EXPECT_EQ(progress().size, kSmall + kLarge);
  hand_over(kLarge);
  starve(5ms);
  EXPECT_TRUE(progress().overlapped);
  tracker_.set_computing(false, now_);
  EXPECT_FALSE(progress().overlapped);
  EXPECT_EQ(progress().age, 5ms);
}

TEST_F(Computing, CeasesToGiveWayByItselfAndSoonerIfAllIsHandedOver) {
  hand_over(kSmall);
  starve(160ms);
  EXPECT_FALSE(progress().overlapped);
  EXPECT_EQ(progress().age, 160ms);
  hand_over(kLarge);
  starve(25ms);
  EXPECT_FALSE(progress().overlapped);
}

TEST_F(Computing, BeginsNoBurstUnlessTheJobHasReallyWaited) {
  hand_over(kSmall);
  const uint64_t burst = tracker_.begun();
  tracker_.set_computing(false, now_);
  hand_over(kLarge);
  EXPECT_EQ(tracker_.begun(), burst);
}

TEST_F(Computing, LeavesADeclaredBurstItsSize) {
  tracker_.declare(kLarge * 3, now_);
  hand_over(kSmall);
  EXPECT_EQ(progress().size, kLarge * 3);
  EXPECT_TRUE(progress().overlapped);
}

TEST_F(Computing, ABurstThatIsFarSmallerThanExpectedHasAnOpeningOfItsOwn) {
  hand_over(kSmall);
  EXPECT_FALSE(tracker_.opening());
  tracker_.set_computing(false, now_);
  EXPECT_EQ(tracker_.opening().value().size, kSmall);
}

TEST_F(Computing, TheLearnerTakesOverOnceTheHintsCease) {
  for (int burst = 0; burst < 20; ++burst) {
    tracker_.on_queued(part_, kSmall * 3, now_ += 100ms);
    deliver();
  }
  EXPECT_EQ(tracker_.statistics().expected_size, kSmall * 3);
}

TEST_F(Computing, ExpectsEachModelsOwnSizeInACycle) {
  for (const int small_passes : {1, 5}) {
    for (int round = 0; round < 5; ++round) {
      std::vector<Bytes> expected(small_passes);
      for (Bytes& size : expected) size = play({kSmall, kSmall});
      const Bytes last = play({kLarge, kSmall * 3});
      if (round < 2) continue;
      EXPECT_THAT(expected, testing::Each(kSmall * 2));
      EXPECT_EQ(last, kLarge + kSmall * 3);
    }
  }
}

}  // namespace
}  // namespace taketurns
