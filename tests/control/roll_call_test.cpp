#include "control/roll_call.h"

#include <gtest/gtest.h>

#include "control/queue_levels.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using Answer = RollCall::Answer;
using Role = RollCall::Role;

constexpr Duration kBudget = 10ms;
constexpr Duration kFull = 9ms;
constexpr RollCall::Marks kMarks{.near_full = kNearFullQueue, .drained = kEmptyQueue};

/// A flow that samples the queue every millisecond.
struct Listener {
  Role role;
  RollCall call{kBudget};
  Time now;

  /// Stops at an answer.
  Answer hear(Duration queueing, Duration time) {
    for (const Time end = now + time; now < end;) {
      now += 1ms;
      const Answer answer = call.on_delay(queueing, now - queueing, now, 1ms, role, kMarks);
      if (answer != Answer::none) return answer;
    }
    return Answer::none;
  }
};

TEST(RollCall, AnOvershootStartsNone) {
  Listener flow{Role::asks};
  for (int overshoot = 0; overshoot < 5; ++overshoot) {
    flow.hear(kFull, kBudget);
    EXPECT_FALSE(flow.call.is_silent());
    flow.hear(3ms, 2ms);
  }
}

TEST(RollCall, AQueueThatEmptiesWasOurOwnKinds) {
  Listener flow{Role::answers};
  flow.hear(kFull, 2 * kBudget);
  ASSERT_TRUE(flow.call.is_silent());
  EXPECT_EQ(flow.hear({}, kBudget + 1ms), Answer::own_kind);
  EXPECT_FALSE(flow.call.is_silent());
}

TEST(RollCall, TheSilenceLastsUntilSlowerFlowsHaveSeenTheEmptyQueue) {
  Listener flow{Role::asks};
  flow.hear(kFull, 2 * kBudget);
  EXPECT_EQ(flow.hear({}, kBudget / 4), Answer::none);
  EXPECT_TRUE(flow.call.is_silent());
  // Those that saw it sooner fill the queue again.
  EXPECT_EQ(flow.hear(3ms, kBudget), Answer::own_kind);
}

TEST(RollCall, AQueueThatStaysIsAStrangers) {
  Listener flow{Role::asks};
  flow.hear(kFull, 2 * kBudget);
  EXPECT_EQ(flow.hear(3ms, 2 * kBudget), Answer::stranger);
  EXPECT_FALSE(flow.call.is_silent());
}

TEST(RollCall, ACallThatDrainedSaysNothingOfTheNext) {
  Listener flow{Role::asks};
  flow.hear(kFull, 2 * kBudget);
  ASSERT_EQ(flow.hear({}, 2 * kBudget), Answer::own_kind);
  EXPECT_EQ(flow.hear(kFull, 1s), Answer::stranger);
}

TEST(RollCall, AQueueThatIsAlwaysFullSilencesAFlowOnlyOnce) {
  Listener flow{Role::answers};
  EXPECT_EQ(flow.hear(kFull, 1s), Answer::stranger);
  EXPECT_EQ(flow.hear(kFull, 10s), Answer::none);
  EXPECT_FALSE(flow.call.is_silent());
}

TEST(RollCall, AShortTransferSkipsTheNextCall) {
  for (const Role role : {Role::answers, Role::answers_seldom}) {
    Listener flow{role};
    EXPECT_EQ(flow.hear(kFull, 1s), Answer::stranger);
    flow.hear(3ms, kBudget);
    flow.hear(kFull, 2 * kBudget);
    EXPECT_EQ(flow.call.is_silent(), role == Role::answers);
  }
}

}  // namespace
}  // namespace taketurns
