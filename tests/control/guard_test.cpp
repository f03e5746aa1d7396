#include "control/guard.h"

#include <gmock/gmock.h>

#include <cmath>
#include <functional>
#include <span>

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using enum Guard::State;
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
    guard_.on_burst();
    std::vector<Guard::State> states;
    const Time began = now_;
    first_step_ = kForever;
    for (Seconds queue{}; now_ < began + time && !has_new_route_; now_ += kStep) {
      const Seconds own = std::max(guard_.claim() - longer_route, Seconds{});
      queue = std::min(neighbour(queue) + own, kBuffer);
      const Seconds delay = queue + longer_route;
      // Sending at its NIC's rate, the flow builds no queue by itself.
      const Seconds seen = queue > own ? delay : longer_route;
      share_ = std::min(1.0, guard_.claim() / std::max<Seconds>(delay, kStep));
      const Guard::State before = guard_.state();
      has_new_route_ = guard_.on_sample({.sent = now_ - to_duration(seen),
                                         .now = now_,
                                         .elapsed = kStep,
                                         .served = share_ * kStep,
                                         .queue = seen,
                                         .rest = kStep,
                                         .level = kLevel,
                                         .solo_time = kSoloTime});
      if (guard_.state() == before) continue;
      states.push_back(guard_.state());
      first_step_ = std::min(first_step_, now_ - began);
    }
    return states;
  }

  static Seconds fixed_window(Seconds /*queue*/) { return 2ms; }
  /// Taketurns flows, which hold a high queue. They cut their windows when it grows, and take a while to recover.
  static Neighbour crowd() {
    return [window = Seconds(2ms)](Seconds queue) mutable {
      return window *= std::pow(2ms / std::max(queue, kLevel), queue > 2ms ? 0.05 : 0.005);
    };
  }

  const Params params_{};
  Guard guard_{params_, kBuffer, 1, true};
  Time now_;
  Duration first_step_{};  // Into the latest burst, when the guard first left a state.
  double share_ = 0;
  bool has_new_route_ = false;
};

TEST_F(Guarded, LetsAFlowWaitBehindTheQueueOfOneBurstAfterAnother) {
  const auto bursts = [&](Seconds) { return 5 * kLevel * (now_.time_since_epoch() % 60ms / kSoloTime); };
  EXPECT_THAT(play(2s, bursts), ElementsAre());
}

TEST_F(Guarded, LetsAFlowWaitBehindAHighQueueThatKeepsDipping) {
  const auto dipping = [&](Seconds) { return now_.time_since_epoch() % 15ms < 5ms ? 0ms : 3ms; };
  EXPECT_THAT(play(2s, dipping), ElementsAre());
}

TEST_F(Guarded, CompetesWithTrafficThatHoldsTheQueueThroughAProbe) {
  const auto states = play(100ms, fixed_window);
  ASSERT_GE(states.size(), 4);
  EXPECT_THAT(std::span(states).first(4), ElementsAre(testing_route, pushing, draining, competing));
  EXPECT_LT(first_step_, kSoloTime);
  EXPECT_TRUE(guard_.suspects_competitor());
}

TEST_F(Guarded, DoesNotCompeteForAQueueThatIsHeldButNotHigh) {
  const auto states = play(200ms, [](Seconds) { return 6 * kLevel; });
  EXPECT_THAT(states, testing::Contains(draining));
  EXPECT_THAT(states, testing::Not(testing::Contains(competing)));
}

TEST_F(Guarded, ActsSoonerInTheNextBurst) {
  play(200ms, fixed_window);
  const Duration first = first_step_;
  play(200ms, fixed_window);
  EXPECT_LT(first_step_, first * 3 / 4);
}

TEST_F(Guarded, CompetesWithoutAProbeOnceThreeHaveFoundTheQueueHeld) {
  for (int burst = 0; burst < 3; ++burst) play(200ms, fixed_window);
  const auto states = play(200ms, fixed_window);
  ASSERT_FALSE(states.empty());
  EXPECT_EQ(states.front(), competing);
}

TEST_F(Guarded, ShrinksItsClaimByWhatWasLost) {
  play(100ms, fixed_window);
  ASSERT_EQ(guard_.state(), competing);
  const Seconds claim = guard_.claim();
  for (int packet = 0; packet < 100; ++packet) guard_.on_lost(claim / 100);
  EXPECT_LT(guard_.claim(), claim / 2);
  EXPECT_GT(guard_.claim(), Seconds{});
}

TEST_F(Guarded, YieldsAgainAndGrowsPatientIfTheQueueDrains) {
  const auto states = play(100ms, crowd());
  ASSERT_GE(states.size(), 4);
  EXPECT_THAT(std::span(states).first(4), ElementsAre(testing_route, pushing, draining, yielding));
  EXPECT_THAT(states, testing::Not(testing::Contains(competing)));
  EXPECT_FALSE(guard_.suspects_competitor());
}

TEST_F(Guarded, TakesADelayThatItsOwnSendingDoesNotMoveForTheRoute) {
  EXPECT_THAT(play(
                  200ms, [](Seconds) { return Seconds{}; }, 2ms),
              ElementsAre(testing_route, yielding));
  EXPECT_TRUE(has_new_route_);
}

TEST_F(Guarded, IsNotSilentForLongAfterAWildSample) {
  GuardSample sample{.elapsed = kStep, .queue = 2ms, .rest = kStep, .level = kLevel, .solo_time = kSoloTime};
  const auto step = [&](Duration time) {
    sample.sent = sample.now += time;
    guard_.on_sample(sample);
  };
  for (int steps = 0; steps < 1000 && guard_.state() != pushing; ++steps) step(kStep);
  sample.queue = sample.elapsed = 100s;
  step(kStep);
  EXPECT_TRUE(guard_.is_silent());
  step(1s);
  EXPECT_FALSE(guard_.is_silent());
}

}  // namespace
}  // namespace taketurns
