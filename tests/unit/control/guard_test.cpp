#include "control/guard.h"

#include <gmock/gmock.h>

#include <functional>
#include <span>

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using enum Guard::State;
using testing::Contains;
using testing::ElementsAre;

constexpr Seconds kBuffer = 10ms;
constexpr Seconds kLevel = 50us;
constexpr Seconds kSoloTime = 60ms;
constexpr Duration kStep = 100us;

/// One flow that has nothing but the guard's claim, on a link whose other traffic a test describes.
class Guarded : public testing::Test {
 protected:
  /// What else is in the queue, given the queue of a moment ago.
  using Neighbour = std::function<Seconds(Seconds)>;

  /// Plays a burst for that long, and returns the states that the guard enters.
  std::vector<Guard::State> play(Duration time, const Neighbour& neighbour, Seconds longer_route = {}) {
    guard_.on_resume();
    std::vector<Guard::State> states;
    const Time began = now_;
    first_step_ = kForever;
    for (Seconds queue{}; now_ < began + time && !has_new_route_; now_ += kStep) {
      const Seconds own = std::max(guard_.claim() - longer_route, Seconds{});
      queue = std::min(neighbour(queue) + own, kBuffer);
      const Seconds delay = queue + longer_route;
      // Sending at its NIC's rate, the flow builds no queue by itself.
      const Seconds seen = queue > own ? delay : longer_route;
      const double share = std::min(1.0, guard_.claim() / std::max<Seconds>(delay, kStep));
      const Guard::State before = guard_.state();
      const Guard::Finding finding = guard_.on_sample({.sent = now_ - to_duration(seen),
                                                       .now = now_,
                                                       .elapsed = kStep,
                                                       .served = share * kStep,
                                                       .queue = seen,
                                                       .rest = rest_,
                                                       .level = kLevel,
                                                       .slack = slack_,
                                                       .solo_time = kSoloTime,
                                                       .measured = measured_,
                                                       .loss = loss_});
      has_new_route_ = finding == Guard::Finding::longer_route;
      all_clears_ += finding == Guard::Finding::only_taketurns_flows ? 1 : 0;
      if (guard_.state() == before) continue;
      states.push_back(guard_.state());
      first_step_ = std::min(first_step_, now_ - began);
    }
    return states;
  }

  static Seconds fixed_window(Seconds /*queue*/) { return 2ms; }
  /// Taketurns flows, which hold a high queue, and have the same rhythm of drains as this flow.
  Neighbour crowd(Seconds height = 2ms) {
    return [this, height](Seconds) { return guard_.drains().is_draining() ? Seconds{} : height; };
  }
  /// A queue of 2 ms that keeps overflowing, and of which each drain leaves a fifth.
  Neighbour overflowing() {
    return [this](Seconds) -> Seconds {
      if (guard_.drains().is_draining()) return 400us;
      guard_.on_lost(kStep, now_);
      return 2ms;
    };
  }

  const Params params_{};
  Guard guard_{{.params = params_, .nic_rate_is_stated = true, .queue_budget = to_duration(kBuffer)}};
  Time now_;
  double measured_ = 1;
  double loss_ = 0;
  Seconds rest_ = kStep;
  Seconds slack_{};
  int all_clears_ = 0;     // The findings that only Taketurns flows share the link.
  Duration first_step_{};  // Into the latest burst, when the guard first left a state.
  bool has_new_route_ = false;
};

TEST_F(Guarded, LetsAFlowWaitBehindAQueueThatEmptiesInEachDrainHoweverHigh) {
  for (const Seconds height : {5 * kLevel, Seconds(2ms), kBuffer}) EXPECT_THAT(play(2s, crowd(height)), ElementsAre());
}

TEST_F(Guarded, LetsAFlowWaitBehindAHighQueueThatKeepsDipping) {
  const auto dipping = [&](Seconds) { return now_.time_since_epoch() % 15ms < 5ms ? 0ms : 3ms; };
  EXPECT_THAT(play(2s, dipping), ElementsAre());
}

TEST_F(Guarded, LetsAFlowWaitInACrowdThoughTwoDrainsInARowFail) {
  play(200ms, crowd());
  EXPECT_THAT(play(32ms, fixed_window), ElementsAre());
  EXPECT_FALSE(guard_.suspicion().is_slight());
}

TEST_F(Guarded, GivesANewCrowdSeveralDrainsToFallInStepBehindAShortQueue) {
  const auto short_queue = [](Seconds) { return 4 * kLevel; };
  play(25ms, short_queue);
  EXPECT_FALSE(guard_.suspicion().is_strong());
  EXPECT_THAT(play(50ms, short_queue), Contains(competing));
}

TEST_F(Guarded, GivesNoSuchTimeToAShortDelayThatIsNeverGone) {
  const auto no_queue = [](Seconds) { return Seconds{}; };
  constexpr Seconds kLonger = 4 * kLevel;
  // A flow that has its share meanwhile does not count the drains that fail.
  for (const Time end = now_ + 100ms; now_ < end; now_ += kStep) {
    guard_.on_sample({.sent = now_ - to_duration(kLonger),
                      .now = now_,
                      .elapsed = kStep,
                      .served = kStep,
                      .queue = kLonger,
                      .rest = rest_,
                      .level = kLevel,
                      .solo_time = kSoloTime,
                      .measured = 1});
  }
  ASSERT_TRUE(guard_.suspicion().is_slight());
  EXPECT_THAT(play(20ms, no_queue, kLonger), Contains(testing_route));
}

TEST_F(Guarded, DoesNotTakeTheOverflowsOfACrowdsStartForOtherTraffic) {
  const auto full_buffer = [this](Seconds) {
    guard_.on_lost(kStep, now_);
    return Seconds(2ms);
  };
  EXPECT_THAT(play(20ms, full_buffer), ElementsAre());
  EXPECT_THAT(play(50ms, full_buffer), Contains(competing));
}

TEST_F(Guarded, GivesACrowdThatFloodsItsBufferLongerToFallInStep) {
  play(100ms, [](Seconds) { return Seconds{}; });
  loss_ = 0.3;
  EXPECT_THAT(play(60ms, fixed_window), testing::Not(Contains(competing)));
  EXPECT_THAT(play(200ms, fixed_window), Contains(competing));
}

TEST_F(Guarded, DoesNotTakeAFewOverflowsOnALongPathForOtherTraffic) {
  rest_ = 6ms;
  play(400ms, crowd(4ms));
  // Each burst ends before a drain is due, so only its overflow counts.
  for (int burst = 0; burst < 12; ++burst) {
    now_ += 100ms;
    play(10ms, [](Seconds) { return Seconds(4ms); });
    guard_.on_lost(kStep, now_);
  }
  EXPECT_FALSE(guard_.suspicion().is_strong());
}

TEST_F(Guarded, LetsAFlowWaitInACrowdWhoseDrainsLeaveItsSlackInAFullBuffer) {
  slack_ = 500us;
  play(200ms, crowd());
  EXPECT_THAT(play(2s, overflowing()), ElementsAre());
}

TEST_F(Guarded, AllowsForNoSlackUnlessItHasMetACrowd) {
  slack_ = 500us;
  EXPECT_THAT(play(200ms, overflowing()), Contains(competing));
}

TEST_F(Guarded, TakesADeepFallForTaketurnsFlowsOnlyWithNoSignOfOthers) {
  const auto falling = [this](Seconds) { return guard_.drains().is_draining() ? 400us : 2000us; };
  play(50ms, falling);
  EXPECT_GT(all_clears_, 0);
  play(20ms, fixed_window);
  ASSERT_FALSE(guard_.suspicion().is_slight());
  all_clears_ = 0;
  play(50ms, falling);
  EXPECT_EQ(all_clears_, 0);
}

TEST_F(Guarded, CompetesWithTrafficThatHoldsTheQueueThroughItsDrains) {
  const auto states = play(100ms, fixed_window);
  ASSERT_GE(states.size(), 4);
  EXPECT_THAT(std::span(states).first(4), ElementsAre(testing_route, competing, draining, competing));
  EXPECT_LT(first_step_, kSoloTime);
  EXPECT_TRUE(guard_.suspicion().is_confirmed());
}

TEST_F(Guarded, CompetesWithTrafficThatArrivesInACrowd) {
  play(2s, crowd());
  EXPECT_THAT(play(100ms, fixed_window), Contains(competing));
}

TEST_F(Guarded, CompetesWithASmallWindowWhoseQueueDipsALittle) {
  const auto small = [&](Seconds) { return (now_.time_since_epoch() % 4ms < 1ms ? 5 : 6) * kLevel; };
  EXPECT_THAT(play(100ms, small), Contains(competing));
}

TEST_F(Guarded, DoesNotCompeteForAQueueThatIsHeldButNotHigh) {
  EXPECT_THAT(play(200ms, [](Seconds) { return kLevel; }), testing::Not(Contains(competing)));
}

TEST_F(Guarded, CompetesAtOnceInTheNextBurst) {
  play(200ms, fixed_window);
  const auto states = play(200ms, fixed_window);
  ASSERT_FALSE(states.empty());
  EXPECT_EQ(states.front(), competing);
  EXPECT_LT(first_step_, 1ms);
}

TEST_F(Guarded, StopsCompetingOnceTheQueueEmptiesAgain) {
  play(2s, fixed_window);
  play(300ms, crowd());
  EXPECT_THAT(play(2s, crowd()), ElementsAre());
}

TEST_F(Guarded, StopsCompetingThoughEachBurstIsShorterThanAClaim) {
  play(2s, fixed_window);
  for (int burst = 0; burst < 40; ++burst) play(15ms, crowd());
  EXPECT_THAT(play(2s, crowd()), ElementsAre());
}

TEST_F(Guarded, ShrinksItsClaimByWhatWasLost) {
  play(100ms, fixed_window);
  ASSERT_EQ(guard_.state(), competing);
  const Seconds claim = guard_.claim();
  for (int packet = 0; packet < 100; ++packet) guard_.on_lost(claim / 100, now_);
  EXPECT_LT(guard_.claim(), claim / 2);
  EXPECT_GT(guard_.claim(), Seconds{});
}

TEST_F(Guarded, SizesItsClaimByTheLinkThatItHasMeasured) {
  measured_ = 0.25;
  play(200ms, crowd());
  play(200ms, fixed_window);
  play(1ms, fixed_window);
  ASSERT_EQ(guard_.state(), competing);
  EXPECT_LT(guard_.claim(), fixed_window({}));
}

TEST_F(Guarded, DoesNotSizeAFirstClaimByANicThatIsFarFasterThanAnyRateMeasured) {
  measured_ = 0.05;
  constexpr Seconds kQueue = 1ms;
  for (int burst = 0; burst < 10 && guard_.claim() == Seconds{}; ++burst) play(15ms, [=](Seconds) { return kQueue; });
  EXPECT_GT(guard_.claim(), Seconds{});
  EXPECT_LT(guard_.claim(), kQueue);
}

TEST_F(Guarded, KeepsALiftBesideTrafficThatOutlastsAClaimAndLosesItInACrowd) {
  play(200ms, crowd());
  EXPECT_EQ(guard_.lift(), Seconds{});
  play(300ms, fixed_window);
  EXPECT_GT(guard_.lift(), fixed_window({}) / 2);
  play(500ms, crowd());
  EXPECT_EQ(guard_.lift(), Seconds{});
}

TEST_F(Guarded, TakesADelayThatItsOwnSendingDoesNotMoveForTheRoute) {
  EXPECT_THAT(play(
                  200ms, [](Seconds) { return Seconds{}; }, 2ms),
              ElementsAre(testing_route, yielding));
  EXPECT_TRUE(has_new_route_);
}

TEST_F(Guarded, DoesNotDrainForLongAfterAWildSample) {
  GuardSample sample{.elapsed = kStep, .queue = 2ms, .rest = kStep, .level = kLevel, .solo_time = kSoloTime};
  const auto step = [&](Duration time) {
    sample.sent = sample.now += time;
    guard_.on_sample(sample);
  };
  for (int steps = 0; steps < 1000 && !guard_.drains().is_draining(); ++steps) step(kStep);
  sample.queue = sample.elapsed = 100s;
  step(kStep);
  EXPECT_TRUE(guard_.drains().is_draining());
  step(1s);
  EXPECT_FALSE(guard_.drains().is_draining());
}

TEST(DrainCycle, CountsAQueueThatEmptiesJustAfterADrainButNotLongAfter) {
  const Params params;
  for (const int steps_later : {5, 45}) {
    DrainCycle drains(params, 1);
    GuardSample sample{.elapsed = kStep, .queue = 500us, .rest = kStep, .level = kLevel};
    const auto step = [&] {
      sample.sent = sample.now += kStep;
      return drains.on_sample(sample, false);
    };
    for (int steps = 0; step() != DrainCycle::Outcome::held; ++steps) ASSERT_LT(steps, 1000);
    for (int steps = 0; steps < steps_later; ++steps) step();
    sample.queue = {};
    EXPECT_EQ(step() == DrainCycle::Outcome::emptied, steps_later == 5);
  }
}

TEST(DrainCycle, DrainsOnALongPathUnlessItsDelaysScatterWidely) {
  const Params params;
  for (const Seconds scatter : {10us, 200us}) {
    DrainCycle drains(params, 2);
    GuardSample sample{.elapsed = kStep, .rest = 10 * kStep, .level = kLevel, .noise = 5us};
    int draining = 0;
    for (int step = 0; step < 2000; ++step) {
      sample.sent = sample.now += kStep;
      sample.queue = 400us + (step % 2) * scatter;
      drains.on_sample(sample, false);
      draining += step > 1000 && drains.is_draining() ? 1 : 0;
    }
    EXPECT_EQ(draining > 0, scatter == 10us);
  }
}

TEST(DrainCycle, TakesADipOnALongPathForOneLinksDrainUnlessThePathKeepsOverflowing) {
  const Params params;
  for (const int overflows : {1, 5}) {
    DrainCycle drains(params, 2);
    GuardSample sample{.elapsed = kStep, .queue = 2ms, .rest = kStep, .level = kLevel};
    const auto step = [&] {
      sample.sent = sample.now += kStep;
      return drains.on_sample(sample, false);
    };
    for (int overflow = 0; overflow < overflows; ++overflow) drains.on_overflow(sample.now);
    for (int steps = 0; steps < 1000 && !drains.is_draining(); ++steps) step();
    sample.queue /= 2;
    EXPECT_EQ(step() == DrainCycle::Outcome::emptied, overflows == 1);
  }
}

}  // namespace
}  // namespace taketurns
