#include "control/contest.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// One flow on a link of 1 Gbit/s. Each test says what the other traffic does.
class ContestOfAFlow : public testing::Test {
 protected:
  /// What the flow meets in one step.
  struct Path {
    Seconds queue;
    double part = 0.1;  ///< Of the link, that the law alone would take.
    Seconds back{};     ///< The queue on the way back.
  };

  ContestOfAFlow() { begin(); }

  void begin(bool has_own_class = false) {
    contest_.emplace(FlowSetup{.params = params_, .nic_rate = kLink * 10, .own_class = has_own_class});
    drains_ = 0;
    has_competed_ = false;
  }

  void step(const Path& path) {
    flow_.now += kStep;
    const bool was_draining = is_draining();
    const Rate rate = std::min(contest_->bound(was_draining ? Rate() : peak_ * path.part), kLink);
    contest_->on_outcome({Fate::delivered, rate * kStep});
    flow_.path.both_ways = to_duration(path.queue + path.back);
    contest_->on_timing(flow_, {.now = flow_.now,
                                .sent = flow_.now - to_duration(path.queue + path.back + kRest),
                                .elapsed = kStep,
                                .trip = path.queue + path.back + kRest,
                                .rest = path.back + kRest,
                                .queue = path.queue,
                                .least = path.queue,
                                .level = level_,
                                .quiet_level = kLevel,
                                .share = rate,
                                .peak = peak_,
                                .loss_markup = loss_markup_,
                                .trunks = trunks_});
    drains_ += !was_draining && is_draining() ? 1 : 0;
    has_competed_ |= contest_->competes();
  }

  void meet(Duration time, const std::function<Path()>& path) {
    for (const Time end = flow_.now + time; flow_.now < end;) step(path());
  }

  /// The queue is `queue`, or `residue` while the flow drains.
  void meet(Duration time, Seconds queue, Seconds residue, double part = 0.1) {
    meet(time, [&] { return Path{is_draining() ? residue : queue, part}; });
  }

  void meet_nobody(Duration time) { meet(time, 0ms, 0ms, 1); }
  void meet_crowd(Duration time) { meet(time, 1ms, 0ms); }
  /// A fixed window, whose queue grows with what the flow adds.
  void meet_tcp(Duration time) {
    meet(time, [&] { return Path{3ms * (1 + 2 * std::min(claim(), 1.0))}; });
  }

  /// TCP on a buffer of 800 us. Its queue is empty after each overflow, long before a drain could fail.
  void meet_sawtooth(int teeth) {
    for (int tooth = 0; tooth < teeth; ++tooth) {
      for (Duration queue = 0us; queue <= 800us; queue += 80us) meet(1ms, queue, queue);
      lose(1);
    }
  }

  /// It loses so many packets in each millisecond. Ten is as much as several claims cause.
  void compete_for_a_deep_buffer(int lost) {
    begin();
    meet_nobody(100ms);
    meet_tcp(100ms);
    for (int each = 0; each < 2000 || is_draining(); ++each) {
      meet(1ms, 10ms, 10ms);
      lose(each % 50 == 0 ? 1 : lost);
    }
    while (!is_draining()) step({10ms});
    while (is_draining()) step({10ms});
  }

  void lose(int packets) {
    for (int each = 0; each < packets; ++each) contest_->on_outcome({Fate::lost, flow_.packet});
  }

  void pause(Duration time = 200ms) {
    flow_.now += time;
    contest_->on_resume(flow_.now);
  }

  bool is_draining() const { return contest_->drain().is_draining(); }
  /// The least that the flow sends, as a part of the link.
  double claim() const { return contest_->bound(Rate()) / kLink; }
  void finish_drain() {
    while (is_draining()) meet_tcp(kStep);
  }

  static constexpr Rate kLink = Rate::bits_per_second(1e9);
  static constexpr Duration kStep = 50us;
  static constexpr Duration kRest = 500us;
  static constexpr Duration kLevel = 200us;
  Params params_;
  FlowSample flow_{.packet = Bytes(1500)};
  Rate peak_ = kLink;
  Duration level_ = kLevel;
  double loss_markup_ = 1;
  int trunks_ = 1;
  std::optional<Contest> contest_;
  int drains_ = 0;
  bool has_competed_ = false;
};

TEST_F(ContestOfAFlow, NeverDrainsAShortQueue) {
  meet(1s, kLevel, kLevel, 1);
  EXPECT_EQ(drains_, 0);
  EXPECT_EQ(claim(), 0);
}

TEST_F(ContestOfAFlow, TakesTwoPacketsOfASlowLinkForAShortQueue) {
  peak_ = kLink / 20;
  meet_nobody(100ms);
  meet(1s, 450us, 450us, 1);
  EXPECT_EQ(drains_, 0);
}

TEST_F(ContestOfAFlow, LetsNoQueueStandForLongerThanAPeriodThoughItsBurstsAreShorter) {
  for (int burst = 0; burst < 5; ++burst) {
    meet(5ms, 1ms, 1ms, 1);
    pause(1ms);
  }
  EXPECT_GT(drains_, 0);
}

TEST_F(ContestOfAFlow, DoesNotHoldUpShortBurstsThatLeaveGaps) {
  for (int burst = 0; burst < 20; ++burst) {
    meet(5ms, 1ms, 1ms, 1);
    pause(12ms);
  }
  EXPECT_EQ(drains_, 0);
}

TEST_F(ContestOfAFlow, JoinsADrainWhenItSeesTheQueueFall) {
  meet(5ms, 1ms, 1ms);
  ASSERT_EQ(drains_, 0);
  step({400us});
  EXPECT_TRUE(is_draining());
}

TEST_F(ContestOfAFlow, KeepsPartOfItsRateInADrain) {
  meet_nobody(100ms);
  while (!is_draining()) step({1ms, 1});
  EXPECT_GT(claim(), 0.4);
  EXPECT_LT(claim(), 0.7);
}

TEST_F(ContestOfAFlow, HalvesItsRateBeforeItBlamesOthersWhateverTheLawAsks) {
  meet_nobody(100ms);
  while (!is_draining()) step({1ms, 1});
  EXPECT_EQ(contest_->bound(kLink), kLink);
  meet(15ms, 1ms, 1ms);
  ASSERT_FALSE(has_competed_);
  EXPECT_LT(contest_->bound(kLink) / kLink, 0.51);
}

TEST_F(ContestOfAFlow, WaitsAsLongAsItsNeighboursOnASlowLinkThoughItHasNeverHadIt) {
  peak_ = kLink / 20;
  meet(100ms, 1200us, 1200us);
  EXPECT_FALSE(has_competed_);
}

TEST_F(ContestOfAFlow, DoesNotDrainTheUsualQueuesOfManyTrunks) {
  trunks_ = 3;
  meet_crowd(200ms);
  meet(30ms, 2ms, 0ms);
  EXPECT_EQ(drains_, 0);
}

TEST_F(ContestOfAFlow, LearnsToTrustInItsFirstBurst) {
  meet_crowd(300ms);
  meet_tcp(50ms);
  EXPECT_FALSE(has_competed_);
}

TEST_F(ContestOfAFlow, DrainsAModestQueueLessOften) {
  meet_crowd(1s);
  const int behind_five_levels = std::exchange(drains_, 0);
  meet(1s, 2 * kLevel, 0ms);
  EXPECT_GT(drains_, 0);
  EXPECT_LT(drains_, behind_five_levels / 3);
}

TEST_F(ContestOfAFlow, CompetesOnAFastLinkIfEachDrainEmptiesItSlowly) {
  for (const double fall : {0.05, 0.8}) {
    begin();
    peak_ = kLink * 10;
    Seconds queue = 1ms;
    meet(200ms, [&] {
      queue = is_draining() ? std::max<Seconds>(queue - fall * kStep, 0ms) : 1ms;
      return Path{queue};
    });
    EXPECT_EQ(has_competed_, fall < 0.1);
  }
}

TEST_F(ContestOfAFlow, DoesNotTakeAQueueThatMovesToTheWayBackForDrained) {
  for (const bool moves : {true, false}) {
    begin();
    meet(1s, [&] {
      if (!is_draining()) return Path{.queue = 12ms, .back = 12ms};
      return Path{.queue = 0ms, .back = moves ? 24ms : 12ms};
    });
    EXPECT_EQ(has_competed_, moves);
  }
}

TEST_F(ContestOfAFlow, NeverCompetesBehindAQueueThatEmptiesInEachDrainHoweverHigh) {
  for (const Duration queue : {1ms, 5ms, 30ms}) meet(1s, queue, 0ms);
  EXPECT_GT(drains_, 50);
  EXPECT_FALSE(has_competed_);
}

TEST_F(ContestOfAFlow, WaitsForNeighboursThatComeDueAWholePeriodLater) {
  for (int round = 0; round < 20; ++round) {
    begin();
    while (!is_draining()) step({1ms});
    meet(round * 1ms, 1ms, 1ms);
    meet(5ms, 0ms, 0ms);
    EXPECT_FALSE(has_competed_) << round;
  }
}

TEST_F(ContestOfAFlow, WaitsForAsLongAsTheQueueKeepsFalling) {
  while (!is_draining()) step({10ms});
  for (Seconds queue = 10ms; queue > 100us; queue *= 0.8) meet(6ms, queue, queue);
  EXPECT_FALSE(has_competed_);
}

TEST_F(ContestOfAFlow, WaitsLongerForNeighboursThatHaveDrainedWithItBefore) {
  meet_tcp(70ms);
  EXPECT_TRUE(has_competed_);

  begin();
  meet_nobody(100ms);
  meet_crowd(1s);
  meet_tcp(70ms);
  EXPECT_FALSE(has_competed_);
  meet_tcp(70ms);
  EXPECT_TRUE(has_competed_);
}

TEST_F(ContestOfAFlow, LearnsToTrustThoughItNeverHasTheLink) {
  for (int burst = 0; burst < 5; ++burst) {
    meet_crowd(200ms);
    pause();
  }
  meet_tcp(70ms);
  EXPECT_FALSE(has_competed_);
}

TEST_F(ContestOfAFlow, NeitherCompetesNorWaitsBehindAQueueThatIsNearlyShort) {
  int draining = 0;
  meet(1s, [&] {
    draining += is_draining() ? 1 : 0;
    return Path{270us};
  });
  EXPECT_FALSE(has_competed_);
  EXPECT_LT(draining * kStep, 100ms);
}

TEST_F(ContestOfAFlow, DoesNotConvictWithoutWaitingWhenTheNoiseFalls) {
  level_ = 1ms;
  while (!is_draining()) step({1200us});
  meet(1ms, 1200us, 1200us);
  level_ = kLevel;
  meet(10ms, 1200us, 1200us);
  EXPECT_FALSE(has_competed_);
}

TEST_F(ContestOfAFlow, ClaimsMostOfTheLinkBesideTrafficThatHoldsTheQueue) {
  meet_nobody(100ms);
  meet_tcp(55ms);
  EXPECT_EQ(contest_->state(), "competing");
  EXPECT_GT(claim(), 0.3);
  meet_tcp(2s);
  finish_drain();
  EXPECT_GT(claim(), 0.5);
  EXPECT_LE(claim(), 0.8);
  EXPECT_FALSE(contest_->take_route_change());
}

TEST_F(ContestOfAFlow, LeavesOtherTrafficAThirdOfTheLinkIfItNeverPauses) {
  meet_nobody(100ms);
  meet_tcp(100ms);
  lose(1);
  meet_tcp(2s);
  double most = 0;
  for (int each = 0; each < 1000; ++each) {
    meet_tcp(1ms);
    most = std::max(most, claim());
  }
  EXPECT_LT(most, 0.67);
}

TEST_F(ContestOfAFlow, ClaimsMoreThanItsPeakIfItHasNeverHadTheLink) {
  peak_ = kLink / 10;
  meet_tcp(100ms);
  finish_drain();
  EXPECT_GT(claim(), 0.15);
}

TEST_F(ContestOfAFlow, ClaimsThoughItWasStarvedBeforeItCouldMeasureAnyRate) {
  peak_ = kLink / 1000;
  meet_nobody(100ms);
  meet_tcp(500ms);
  finish_drain();
  EXPECT_GT(claim(), 0.05);
}

TEST_F(ContestOfAFlow, CompetesAtOnceInTheNextBurst) {
  meet_nobody(100ms);
  meet_tcp(200ms);
  pause();
  EXPECT_GE(claim(), 0.5);
}

TEST_F(ContestOfAFlow, GivesWayToLastingLossSoonerAtTheStartOfABurst) {
  const auto claim_after_loss = [&](int delivered) {
    begin();
    flow_.share.burst = BurstProgress{.size = Bytes(100), .delivered = Bytes(delivered)};
    meet_nobody(100ms);
    meet_tcp(55ms);
    double sum = 0;
    for (int each = 0; each < 1000; ++each) {
      meet(2ms, 6ms, 6ms);
      lose(static_cast<int>(std::lround(kLink * 2ms / flow_.packet * claim() * 0.05)));
      sum += claim();
    }
    return sum / 1000;
  };
  const double late = claim_after_loss(90);
  EXPECT_LT(late, 0.55);
  EXPECT_LT(claim_after_loss(10), 0.85 * late);
}

TEST_F(ContestOfAFlow, CompetesOnAFastLinkIfLossStarvesItThoughItsDrainsSucceed) {
  peak_ = kLink * 5;
  for (const double markup : {2, 10}) {
    begin();
    loss_markup_ = markup;
    meet(500ms, 400us, 0us, 0.02);
    EXPECT_EQ(has_competed_, markup == 10);
  }
}

TEST_F(ContestOfAFlow, KeepsHalfOfAFastLinkIfSlowingDownLeavesItsLossHeavy) {
  for (const int links : {1, 5}) {
    begin();
    peak_ = kLink * links;
    meet(200ms, 3ms, 3ms, 0.01);
    double most = 0;
    for (int each = 0; each < 3000; ++each) {
      meet(1ms, 3ms, 3ms, 0.01);
      lose(25);
      if (each >= 2000 && !is_draining()) most = std::max(most, claim() / links);
    }
    EXPECT_EQ(most >= 0.49, links == 5) << most;
  }
}

TEST_F(ContestOfAFlow, YieldsAgainOnceDrainsSucceed) {
  meet_tcp(1s);
  ASSERT_TRUE(contest_->competes());
  meet_crowd(250ms);
  EXPECT_FALSE(contest_->competes());
}

TEST_F(ContestOfAFlow, YieldsAgainThoughEachBurstIsShorterThanAPeriod) {
  meet_tcp(1s);
  for (int burst = 0; burst < 40; ++burst) {
    pause();
    meet_crowd(8ms);
  }
  EXPECT_FALSE(contest_->competes());
}

TEST_F(ContestOfAFlow, RemembersTcpForAWhileBehindNoQueue) {
  meet_tcp(1s);
  meet_nobody(200ms);
  EXPECT_TRUE(contest_->competes());
  meet_nobody(3s);
  EXPECT_FALSE(contest_->competes());
}

TEST_F(ContestOfAFlow, JoinsADrainAtASmallFallOnlyAmongOtherClaims) {
  for (const int lost : {0, 10}) {
    compete_for_a_deep_buffer(lost);
    meet(20ms, 10ms, 10ms);
    ASSERT_FALSE(is_draining());
    step({7ms});
    EXPECT_EQ(is_draining(), lost > 0);
  }
}

TEST_F(ContestOfAFlow, YieldsAtOnceWhenSeveralClaimsHaveEmptiedADeepBuffer) {
  const auto competes_after_a_fall_to = [&](Seconds residue, int lost) {
    compete_for_a_deep_buffer(lost);
    while (!is_draining()) step({10ms});
    for (Seconds queue = 10ms; is_draining(); queue = std::max(queue * 0.98, residue)) step({queue});
    return contest_->competes();
  };
  EXPECT_FALSE(competes_after_a_fall_to(0ms, 10));
  EXPECT_TRUE(competes_after_a_fall_to(1ms, 10));
  EXPECT_TRUE(competes_after_a_fall_to(0ms, 0));
}

TEST_F(ContestOfAFlow, DoesNotRenewAContestThatEndedWhileItComputed) {
  const auto competes_behind = [&](Seconds queue, int lost) {
    compete_for_a_deep_buffer(lost);
    pause();
    step({queue});
    return contest_->competes();
  };
  EXPECT_FALSE(competes_behind(1ms, 10));
  EXPECT_TRUE(competes_behind(6ms, 10));
  EXPECT_TRUE(competes_behind(1ms, 0));
}

TEST_F(ContestOfAFlow, GoesOnCompetingOnAFastLinkThoughItOpensOnAnEmptyQueue) {
  peak_ = kLink * 5;
  compete_for_a_deep_buffer(10);
  pause();
  step({0ms});
  EXPECT_TRUE(contest_->competes());
}

TEST_F(ContestOfAFlow, CompetesAtTheFirstOverflowOfALongQueueOnlyAsANewcomer) {
  for (const bool is_new : {true, false}) {
    begin();
    if (!is_new) meet_crowd(100ms);
    meet(35ms, 4ms, 4ms, 0.01);
    lose(1);
    EXPECT_EQ(contest_->competes(), is_new);
  }
}

TEST_F(ContestOfAFlow, DoesNotCompeteAtTheOverflowThatEndsItsOpeningOnALongPath) {
  peak_ = kLink / 10;
  meet(10ms, [] { return Path{0ms, 0.01, 1ms}; });
  meet(10ms, [] { return Path{4ms, 0.01, 1ms}; });
  lose(1);
  EXPECT_FALSE(has_competed_ || contest_->competes());
}

TEST_F(ContestOfAFlow, CompetesBesideASawtoothThatEmptiesBeforeAnyDrainIsDue) {
  meet_sawtooth(1);
  EXPECT_FALSE(has_competed_);
  meet_sawtooth(3);
  EXPECT_TRUE(has_competed_);
}

TEST_F(ContestOfAFlow, DoesNotTakeAFewOverflowsAmongTrustedNeighboursForTcp) {
  meet_nobody(100ms);
  meet_crowd(1s);
  meet_sawtooth(3);
  EXPECT_FALSE(has_competed_);
}

TEST_F(ContestOfAFlow, DoesNotTakeABadCablesLossesForOverflows) {
  for (int each = 0; each < 5; ++each) {
    meet_nobody(2ms);
    lose(1);
  }
  meet_sawtooth(10);
  EXPECT_FALSE(has_competed_);
}

TEST_F(ContestOfAFlow, DoesNotTakeAFastPortsOverflowsForTcp) {
  peak_ = kLink * 10;
  meet_sawtooth(20);
  EXPECT_FALSE(has_competed_);
}

TEST_F(ContestOfAFlow, DoesNotWaitForSeveralTrunksToEmptyTogether) {
  trunks_ = 3;
  double angle = 0;
  meet(2s, [&] {
    angle += 0.0007;
    return Path{2ms + 1ms * std::sin(angle) * std::sin(3.7 * angle)};
  });
  EXPECT_FALSE(has_competed_);
}

TEST_F(ContestOfAFlow, TakesADelayThatItsClaimDoesNotMoveForALongerRoute) {
  for (const int trunks : {1, 3}) {
    begin();
    trunks_ = trunks;
    meet_nobody(100ms);
    meet(70ms, 2ms, 2ms);
    EXPECT_TRUE(contest_->take_route_change()) << trunks;
    EXPECT_FALSE(contest_->take_route_change());
    EXPECT_FALSE(contest_->competes());
  }
}

TEST_F(ContestOfAFlow, DoesNotTakeAFullBufferForALongerRoute) {
  meet_nobody(100ms);
  for (int each = 0; each < 50; ++each) {
    meet(10ms, 2ms, 2ms);
    lose(1);
  }
  EXPECT_TRUE(contest_->competes());
  EXPECT_FALSE(contest_->take_route_change());
}

TEST_F(ContestOfAFlow, OnlyLooksForALongerRouteInAClassOfItsOwn) {
  begin(true);
  meet(150ms, 3ms, 3ms);
  meet_sawtooth(10);
  EXPECT_FALSE(has_competed_);
  EXPECT_TRUE(contest_->take_route_change());
}

}  // namespace
}  // namespace taketurns
