// Which slices the two-class policy puts in the low class, for one stream whose bursts are scripted.
#include "nccl_classes/burst_policy.h"

#include <gmock/gmock.h>

#include "support/known_fault.h"

namespace taketurns::nccl::classes {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using Sizes = std::vector<int>;

constexpr int kSlice = 1 << 20;

class Heads : public testing::Test {
 protected:
  /// Returns the places of the burst's low slices.
  std::vector<int> send(const Sizes& sizes, Duration pause = 200ms) {
    now_ += pause;
    std::vector<int> places;
    for (int place = 0; place < std::ssize(sizes); ++place) {
      if (schedule_.next_begins_head()) schedule_.limit_head(policy_.confirm(Bytes(sizes[place]), now_));
      if (schedule_.next_announces()) schedule_.add(policy_.choose(schedule_.known_blocks()));
      if (schedule_.next_class() == low) places.push_back(place);
      schedule_.advance();
      policy_.on_slice(Bytes(sizes[place]), now_ += 40us);
    }
    policy_.on_drained(now_);
    return places;
  }
  void repeat(int times, const Sizes& sizes) {
    for (int i = 0; i < times; ++i) send(sizes);
  }

  const Sizes usual_ = Sizes(100, kSlice);

 private:
  BurstPolicy policy_;
  Schedule schedule_;
  Time now_;
};

TEST_F(Heads, BeginWithTheFifthBurst) {
  for (int i = 0; i < 4; ++i) EXPECT_THAT(send(usual_), IsEmpty());
  for (int i = 0; i < 100; ++i) EXPECT_THAT(send(usual_), ElementsAre(0, 1, 2, 3));
}

TEST_F(Heads, AreNeverLargerThanTheBoundAllows) {
  for (int i = 0; i < 50; ++i) EXPECT_THAT(send(Sizes(23, kSlice)), IsEmpty());
}

TEST_F(Heads, AreMeasuredInBytes) {
  Sizes sizes{4, 0, 4};
  sizes.resize(53, kSlice);
  repeat(10, sizes);
  EXPECT_THAT(send(sizes), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(Heads, BelongToEachBurstThatTheJobWaitsFor) {
  for (int i = 0; i < 30; ++i) {
    const std::vector<int> first = send(Sizes(30, kSlice)), second = send(usual_, 10ms);
    if (i < 15) continue;
    EXPECT_THAT(first, ElementsAre(0));
    EXPECT_THAT(second, ElementsAre(0, 1, 2, 3));
  }
}

TEST_F(Heads, OutlastAPauseThatIsMissedNowAndThen) {
  for (int i = 0; i < 40; ++i) {
    const std::vector<int> first = send(Sizes(30, kSlice));
    const std::vector<int> second = send(usual_, i % 7 == 3 ? 0ms : 10ms);
    EXPECT_LE(first.size(), 1) << i;
    if (i < 15) continue;
    EXPECT_THAT(second, ElementsAre(0, 1, 2, 3)) << i;
  }
}

TEST_F(Heads, OutlastAnEarlyMissedPauseThoughTheCountOfSlicesAlternates) {
  for (int i = 0; i < 40; ++i) {
    EXPECT_LE(send(Sizes(30, kSlice)).size(), 1) << i;
    Sizes second(300, kSlice);
    second.resize(second.size() + i % 2, 16);
    send(second, i == 3 ? 0ms : 10ms);
  }
}

TEST_F(Heads, FindTheirPlaceAgainAfterSmallMessages) {
  Sizes logged = usual_;
  logged.resize(106, 4);
  repeat(10, usual_);
  for (int round = 0; round < 10; ++round) {
    send(logged);
    send(usual_);
    EXPECT_THAT(send(usual_), ElementsAre(0, 1, 2, 3));
  }
}

class HeadsWithARareCollective : public Heads, public testing::WithParamInterface<std::tuple<int, int, int>> {};

TEST_P(HeadsWithARareCollective, NeverFallOnAnotherBurst) {
  const auto [count, size, second_count] = GetParam();
  for (int i = 1; i <= 60; ++i) {
    const size_t first = send(Sizes(960, kSlice)).size();
    EXPECT_THAT(first, i == 9 ? testing::Matcher<size_t>(40) : testing::Le(40)) << i;
    if (i % 10 == 0) {
      EXPECT_LE(send(Sizes(count, size), 10ms).size(), count / 24) << i;
    }
    EXPECT_LE(send(Sizes(second_count, kSlice), 30ms).size(), second_count / 24) << i;
  }
}
INSTANTIATE_TEST_SUITE_P(Of, HeadsWithARareCollective,
                         testing::Combine(testing::Values(2, 14, 254), testing::Values(16, kSlice / 4),
                                          testing::Values(5, 28, 200)));

TEST_F(Heads, DoNotFallOnTheTailOfABurstThatHasGrown) {
  repeat(10, usual_);
  Sizes logged = usual_;
  logged.insert(logged.begin() + 90, 14, 16);
  EXPECT_THAT(send(logged), ElementsAre(0, 1, 2, 3));
  repeat(10, usual_);
  EXPECT_THAT(send(Sizes(104, kSlice)), ElementsAre(0, 1, 2, 3));
}

TEST_F(Heads, SpareASmallBurstOfSmallSlices) {
  repeat(10, usual_);
  EXPECT_THAT(send(Sizes(14, kSlice / 4)), IsEmpty());
}

class HeadsWithALog : public Heads, public testing::WithParamInterface<int> {};

TEST_P(HeadsWithALog, KeepTheBoundThoughEveryOtherBurstHasSmallMessages) {
  Sizes logged = usual_;
  logged.insert(logged.begin() + GetParam(), 2, 8);
  ptrdiff_t all_low = 0;
  for (int i = 0; i < 110; ++i) {
    const Sizes& sizes = i % 2 == 0 ? usual_ : logged;
    const ptrdiff_t full_and_low =
        std::ranges::count_if(send(sizes), [&](int place) { return sizes[place] == kSlice; });
    EXPECT_LE(full_and_low, 4) << i;
    if (i >= 10) all_low += full_and_low;
  }
  EXPECT_GE(all_low, 250);
}
INSTANTIATE_TEST_SUITE_P(At, HeadsWithALog, testing::Values(0, 2, 50, 100));

TEST_F(Heads, EndWhenTheSameBytesComeInOtherSlices) {
  repeat(10, usual_);
  int over_the_bound = 0;
  for (int i = 0; i < 60; ++i) {
    Sizes coarse(25, 4 * kSlice);
    coarse.resize(25 + i % 2, 8);
    over_the_bound += send(coarse).size() > 1 ? 1 : 0;
  }
  EXPECT_EQ(over_the_bound, 0);
}

TEST_F(Heads, FallOnASmallBurstOfACycleOnlyOnce) {
  for (int round = 0; round < 20; ++round) {
    repeat(9, usual_);
    EXPECT_EQ(send(Sizes(5, kSlice)).size(), round == 0 ? 4 : 0) << round;
  }
}

TEST_F(Heads, OpenBugTakeTooMuchOfABurstThatEndsSoonerThanPredicted) {
  repeat(10, usual_);
  expect_known_fault(send(Sizes(24, kSlice)).size() > 1, "over a 24th of the burst was in the low class");
}

TEST_F(Heads, FollowALastingChange) {
  repeat(100, usual_);
  repeat(25, Sizes(50, kSlice));
  EXPECT_THAT(send(Sizes(50, kSlice)), ElementsAre(0, 1));
}

}  // namespace
}  // namespace taketurns::nccl::classes
