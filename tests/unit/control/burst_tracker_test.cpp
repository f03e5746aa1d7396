#include "control/burst_tracker.h"

#include <gmock/gmock.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Rate kGigabit = Rate::bits_per_second(1e9);

/// Queues `size` and delivers it in steps of 64 KB at the rate `path`.
void carry(BurstTracker& tracker, BurstPart& part, Time& now, Bytes size, Rate path) {
  tracker.on_queued(part, size, now);
  while (size > Bytes()) {
    const Bytes step = std::min(size, Bytes(64'000));
    now += step / path;
    tracker.on_acknowledged(part, step, now);
    size -= step;
  }
}

/// The same on a new flow.
void carry(BurstTracker& tracker, Time& now, Bytes size, Rate path) {
  BurstPart part;
  carry(tracker, part, now, size, path);
}

TEST(BurstTracker, TakesAnEndlessStreamOfSuggestedMessagesForNoBurst) {
  constexpr Bytes kMessage{1'000'000};
  BurstTracker tracker;
  BurstPart part;
  Time now;
  for (int message = 0; message < 50; ++message) {
    tracker.suggest(kMessage, now);
    tracker.on_queued(part, kMessage, now);
    if (message > 0) tracker.on_acknowledged(part, kMessage, now += kMessage / kGigabit);
  }
  EXPECT_FALSE(tracker.progress());
}

TEST(BurstTracker, TakesASuggestionOnlyAfterAPauseAndNeverOverADeclaration) {
  constexpr Bytes kSize{1'000'000};
  BurstTracker tracker;
  Time now;
  for (int message = 0; message < 2; ++message) tracker.suggest(kSize, now);
  EXPECT_EQ(tracker.progress().value().size, kSize * 2);
  carry(tracker, now, kSize * 2, kGigabit);
  tracker.suggest(kSize, now += 1ms);
  EXPECT_EQ(tracker.begun(), 1);
  tracker.suggest(kSize, now += 10ms);
  EXPECT_EQ(tracker.progress().value().size, kSize);
  tracker.declare(kSize * 5, now);
  tracker.suggest(kSize, now += 10ms);
  EXPECT_EQ(tracker.progress().value().size, kSize * 5);
}

/// Carries a call in 40 steps, and waits for a peer before each. Returns how many steps counted as an opening.
int carry_call(BurstTracker& tracker, Time& now, Duration wait) {
  constexpr Bytes kStep{100'000};
  int openings = 0;
  BurstPart part;
  tracker.on_call_begun(kStep * 40);
  for (int step = 0; step < 40; ++step) {
    tracker.on_queued(part, kStep, now += wait * (step % 7));
    openings += tracker.opening() ? 1 : 0;
    tracker.on_acknowledged(part, kStep, now += kStep / kGigabit);
  }
  tracker.on_call_ended(now);
  return openings;
}

TEST(BurstTracker, TakesACallWholeHoweverItsStepsWait) {
  BurstTracker tracker;
  Time now;
  for (int call = 1; call <= 4; ++call) {
    EXPECT_EQ(carry_call(tracker, now += 50ms, 10ms), 0);
    EXPECT_EQ(tracker.begun(), call);
  }
}

TEST(BurstTracker, ForgetsWhatAFailedCallDidNotSend) {
  BurstTracker tracker;
  Time now;
  tracker.on_call_begun(Bytes(100'000'000));
  carry(tracker, now, Bytes(1'000'000), kGigabit);
  tracker.on_call_ended(now);
  carry(tracker, now += 50ms, Bytes(1'000'000), kGigabit);
  EXPECT_EQ(tracker.begun(), 2);
}

TEST(BurstTracker, AFlowThatBeginsLateIsBehindOnlyOnceItLags) {
  BurstTracker tracker;
  BurstPart early;
  BurstPart late;
  tracker.declare(Bytes(10'000), {});
  tracker.on_queued(early, Bytes(8000), {});
  tracker.on_acknowledged(early, Bytes(5000), {});
  tracker.on_queued(late, Bytes(2000), {});
  EXPECT_NEAR(tracker.progress(late).value().fraction(), 0.5, 0.001);
  tracker.on_acknowledged(early, Bytes(3000), {});
  tracker.on_acknowledged(late, Bytes(400), {});
  EXPECT_NEAR(tracker.progress(late).value().fraction(), 0.6, 0.001);
}

TEST(BurstTracker, FollowsADeclaredBurstButNotThroughAnOutage) {
  BurstTracker tracker;
  BurstPart part;
  const Time start;
  tracker.declare(Bytes(1000), start);
  tracker.on_queued(part, Bytes(1000), start);
  tracker.on_acknowledged(part, Bytes(250), start + 2ms);
  EXPECT_EQ(tracker.progress()->fraction(), 0.25);
  EXPECT_EQ(tracker.progress()->age, 2ms);

  tracker.on_acknowledged(part, Bytes(750), start + 5s);
  EXPECT_LT(tracker.progress()->age, 50ms);
  EXPECT_EQ(tracker.statistics().completed, 1);
  EXPECT_EQ(tracker.statistics().last_time, 5s);
}

TEST(BurstTracker, CountsDiscardedBytesNeitherAsProgressNorTowardTheRate) {
  BurstTracker tracker;
  BurstPart part;
  Time now;
  carry(tracker, now, Bytes(200'000'000), kGigabit);
  const Rate before = tracker.best_rate();
  tracker.declare(Bytes(1'000'000'000), now += 1s);
  tracker.on_queued(part, Bytes(1'000'000'000), now);
  tracker.on_discarded(part, Bytes(1'000'000'000), now += 20ms);
  EXPECT_EQ(tracker.best_rate(), before);
  EXPECT_EQ(tracker.progress()->delivered, Bytes());
  EXPECT_EQ(part.backlog, Bytes());

  const uint64_t abandoned = tracker.begun();
  tracker.on_queued(part, Bytes(1000), now += 1s);
  EXPECT_EQ(tracker.begun(), abandoned + 1);
}

TEST(BurstTracker, CountsStallsAsTimeLostButNotTheApplicationsPauses) {
  BurstTracker tracker;
  BurstPart part;
  Time now;
  tracker.declare(Bytes(25'001'000), now);
  carry(tracker, now += 1s, Bytes(12'500'000), kGigabit);
  carry(tracker, now += 1s, Bytes(12'500'000), kGigabit);
  tracker.on_queued(part, Bytes(1000), now);
  tracker.on_discarded(part, Bytes(1000), now += 20ms);
  tracker.on_resumed(part, Bytes(1000), now += 2980ms);
  tracker.on_acknowledged(part, Bytes(1000), now);
  EXPECT_NEAR(to_seconds(tracker.statistics().last_time), 4.2, 0.001);
  EXPECT_NEAR(to_seconds(tracker.statistics().last_time_lost), 3, 0.012);
}

TEST(BurstTracker, FollowsEachFlowOfABurst) {
  BurstTracker tracker;
  BurstPart fast;
  BurstPart slow;
  const Time now;
  tracker.declare(Bytes(4000), now);
  tracker.on_queued(fast, Bytes(3000), now);
  tracker.on_queued(slow, Bytes(1000), now);
  tracker.on_acknowledged(fast, Bytes(1500), now);
  tracker.on_acknowledged(slow, Bytes(100), now);
  EXPECT_EQ(tracker.progress()->fraction(), 0.4);
  EXPECT_EQ(tracker.progress(slow)->size, Bytes(1000));
  EXPECT_EQ(tracker.progress(slow)->fraction(), 0.1);
  EXPECT_EQ(tracker.progress(fast)->fraction(), 0.5);

  tracker.on_acknowledged(slow, Bytes(900), now);
  tracker.on_acknowledged(fast, Bytes(1500), now);
  tracker.declare(Bytes(2000), now);
  tracker.on_queued(slow, Bytes(2000), now);
  EXPECT_EQ(tracker.progress(slow)->size, Bytes(2000));
  EXPECT_EQ(tracker.progress(slow)->fraction(), 0);
}

TEST(BurstTracker, CountsQueuedBytesTowardTheSizeUntilTheBurstHasOutgrownIt) {
  for (const bool declares : {false, true}) {
    BurstTracker tracker;
    BurstPart part;
    Time now;
    for (int burst = 0; burst < 5; ++burst) carry(tracker, now += 100ms, Bytes(1'000'000), kGigabit);
    now += 100ms;
    if (declares) tracker.declare(Bytes(1'000'000), now);
    tracker.on_queued(part, Bytes(1'500'000), now);
    EXPECT_EQ(tracker.progress(part)->size, Bytes(1'500'000));
    tracker.on_queued(part, Bytes(600'000), now);
    EXPECT_FALSE(tracker.progress(part));
    tracker.on_acknowledged(part, Bytes(2'100'000), now += 20ms);
    EXPECT_EQ(tracker.statistics().completed, 6);
  }
}

TEST(BurstTracker, KnowsNothingOfAFlowThatHasStoppedPausing) {
  BurstTracker tracker;
  Time now;
  for (int burst = 0; burst < 5; ++burst) carry(tracker, now += 100ms, Bytes(1'000'000), kGigabit);
  for (int piece = 0; piece < 30; ++piece) carry(tracker, now, Bytes(100'000), kGigabit);
  EXPECT_FALSE(tracker.progress());
}

TEST(BurstTracker, ReportsTheTimeLost) {
  BurstTracker tracker;
  Time now;
  for (const Rate rate : {kGigabit, kGigabit / 2}) {
    tracker.declare(Bytes(12'500'000), now += 1s);
    carry(tracker, now, Bytes(12'500'000), rate);
  }
  EXPECT_NEAR(to_seconds(tracker.statistics().last_time), 0.2, 0.001);
  EXPECT_NEAR(to_seconds(tracker.statistics().last_time_lost), 0.1, 0.012);
}

TEST(BestRate, IsThePathsRate) {
  for (const Rate path : {kGigabit / 5, kGigabit * 40}) {
    BurstTracker tracker;
    Time now;
    carry(tracker, now, Bytes(200'000'000), path);
    EXPECT_NEAR(tracker.best_rate() / path, 1, 0.01);
  }
}

TEST(BestRate, IsNotThatOfAFasterWayToAnotherPeer) {
  constexpr Bytes kSize{10'000'000};
  BurstTracker tracker;
  BurstPart far;
  BurstPart near;
  Time now;
  for (int burst = 0; burst < 3; ++burst) {
    tracker.declare(kSize * 2, now += 1s);
    carry(tracker, near, now, kSize, kGigabit * 50);
    carry(tracker, far, now, kSize, kGigabit);
  }
  EXPECT_LT(tracker.best_rate(), kGigabit * 4);
  tracker.declare(kSize, now += 1s);
  tracker.on_queued(far, kSize, now);
  EXPECT_LT(tracker.best_rate(), kGigabit * 1.4);
}

TEST(BestRate, FollowsALinkThatHasSlowedWithinTwentyBurstsButNotASlightContention) {
  constexpr Bytes kSize{2'000'000};
  for (const double part_left : {0.5, 0.8}) {
    BurstTracker tracker;
    BurstPart part;
    Time now;
    for (int burst = 0; burst < 30; ++burst) {
      tracker.declare(kSize, now += 100ms);
      carry(tracker, part, now, kSize, kGigabit * (burst < 10 ? 1 : part_left));
    }
    EXPECT_NEAR(tracker.best_rate() / kGigabit, part_left == 0.5 ? 0.5 : 1, 0.03);
  }
}

TEST(BestRate, IsNotLoweredBySmallMessagesOrOneBadBurst) {
  BurstTracker tracker;
  Time now;
  carry(tracker, now, Bytes(200'000'000), kGigabit);
  for (int i = 0; i < 100'000; ++i) carry(tracker, now, Bytes(100), kGigabit / 1000);
  carry(tracker, now, Bytes(7'500'000), kGigabit / 10);
  EXPECT_GE(tracker.best_rate(), kGigabit * 0.97);
}

}  // namespace
}  // namespace taketurns
