#include "control/law.h"

#include <gtest/gtest.h>

#include <cmath>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Rate kNic = Rate::bits_per_second(1e9);
constexpr Duration kEmptyTrip = 100us;
const Params kParams;

/// A flow at the start of a burst, which has just timed its first batch.
struct Flow {
  Flow(Policy policy, std::optional<BurstProgress> burst, Duration queue, int routers = 2)
      : controller(make_controller({.params = kParams,
                                    .policy = policy,
                                    .nic_rate = kNic,
                                    .nic_rate_is_stated = true,
                                    .queue_budget = 10ms,
                                    .routers = routers})) {
    sample.burst = burst;
    if (burst) sample.backlog = burst->size - burst->delivered;
    law.on_resume(sample, kForever);
    meet(queue);
  }

  /// One round trip passes.
  void meet(Duration queue) {
    sample.path.since_last_batch = sample.now - std::exchange(sample.path.sent, sample.now);
    sample.path.queueing = queue;
    sample.path.round_trip = sample.path.smoothed_round_trip = queue + kEmptyTrip;
    sample.now += sample.path.round_trip;
    law.on_sample(sample);
  }
  /// The same, in which the flow delivers at this rate.
  void deliver(Rate rate, Duration queue) {
    law.on_received(rate * (queue + kEmptyTrip), sample.now, sample.now);
    meet(queue);
  }
  Allowance allowance() const { return law.allowance(sample.now); }

  const std::unique_ptr<Controller> controller;
  Controller& law = *controller;
  FlowSample sample{.now = Time(1h),
                    .packet = Bytes(1500),
                    .backlog = Bytes(1'000'000),
                    .path = {.has_samples = true, .batch = Bytes(1500), .min_round_trip = kEmptyTrip}};
};

BurstProgress at(double done) {
  constexpr Bytes kSize{7'500'000};
  return {.size = kSize, .delivered = kSize * done, .age = kSize * done / kNic, .slowest = done};
}

/// It has taken a solo time longer than it would have alone.
BurstProgress overdue(double done) {
  BurstProgress burst = at(done);
  burst.age += burst.size / kNic;
  return burst;
}

TEST(Law, GivesALoneFlowItsWholeRate) {
  const Allowance allowance = Flow(Policy::taketurns, at(0), 0us).allowance();
  EXPECT_EQ(allowance.rate, kNic);
  EXPECT_GE(allowance.window, kNic * kEmptyTrip);
  EXPECT_TRUE(allowance.is_uncontended);
}

TEST(Law, GivesFlowsBehindOneQueueRatesInTheRatioOfTheirWeights) {
  const Flow leader(Policy::taketurns, at(0.75), 1ms);
  const Flow newcomer(Policy::taketurns, at(0.1), 1ms);
  EXPECT_GT(leader.law.weight(), 5 * newcomer.law.weight());
  EXPECT_NEAR(leader.allowance().rate / newcomer.allowance().rate / (leader.law.weight() / newcomer.law.weight()), 1,
              0.01);
  EXPECT_FALSE(leader.allowance().is_uncontended);
}

TEST(Law, DoesNotCutItsBidForABadCablesLossBehindAQueue) {
  Flow flow(Policy::fair, std::nullopt, 0us);
  const auto send = [&](int trips, Duration queue, int lost_of_8) {
    for (int trip = 0; trip < trips; ++trip) {
      const Time sent = flow.sample.now;
      flow.meet(queue);
      flow.law.on_received(flow.sample.packet * (8 - lost_of_8), sent, flow.sample.now);
      flow.law.on_lost(flow.sample.packet * lost_of_8, sent, flow.sample.now);
    }
  };
  send(1000, 0us, 2);
  send(50, 200us, 2);
  EXPECT_EQ(flow.law.weight(), 1);
  send(5, 6ms, 2);
  EXPECT_LT(flow.law.weight(), 1) << "a nearly full buffer may overflow on any cable";
  send(1000, 0us, 2);
  send(50, 200us, 6);
  EXPECT_LT(flow.law.weight(), 0.5);
}

TEST(Law, UnderFairAndWithoutASizeIgnoresProgress) {
  const Rate early = Flow(Policy::fair, at(0.1), 1ms).allowance().rate;
  EXPECT_EQ(Flow(Policy::fair, at(0.9), 1ms).allowance().rate, early);
  EXPECT_EQ(Flow(Policy::taketurns, std::nullopt, 1ms).allowance().rate, early);
}

TEST(Law, BidsMoreOnALongerPath) {
  EXPECT_GT(Flow(Policy::taketurns, at(0.5), 1ms, 4).law.weight(),
            2 * Flow(Policy::taketurns, at(0.5), 1ms).law.weight());
}

TEST(Law, WidensItsFirstWindowWhenOnlyTheAcksAreQueued) {
  Flow flow(Policy::taketurns, at(0), 0us);
  flow.law.on_resume(flow.sample, 1s);
  flow.sample.path.round_trip = 5ms;
  flow.law.on_sample(flow.sample);
  EXPECT_GT(flow.allowance().window, kNic * 4ms);
}

TEST(Law, BeginsWithASmallerWindowAfterABurstThatMetAQueue) {
  const auto first_window = [](Duration last_queue) {
    Flow flow(Policy::taketurns, at(0), 0us);
    flow.meet(last_queue);
    flow.law.on_resume(flow.sample, 1s);
    return flow.allowance().window;
  };
  EXPECT_LT(first_window(1ms), first_window(0us) * 0.6);
}

TEST(Law, SettlesOnTheRateThatItsBidBuys) {
  Flow flow(Policy::fair, std::nullopt, 50us);
  for (int trip = 0; trip < 30; ++trip) flow.meet(200us);
  EXPECT_NEAR(flow.allowance().rate / Flow(Policy::fair, std::nullopt, 200us).allowance().rate, 1, 0.05);
}

TEST(Law, CutsItsBidForEachOverflowAndUndoesAFalseCut) {
  Flow flow(Policy::fair, std::nullopt, 1ms);
  flow.deliver(kNic / 2, 1ms);
  const Rate before = flow.allowance().rate;
  const Time sent = flow.sample.path.sent;
  for (int loss = 0; loss < 2; ++loss) flow.law.on_lost(flow.sample.packet, sent, flow.sample.now);
  EXPECT_NEAR(flow.law.weight(), std::exp(-kParams.loss_cut * 2 / 20), 0.002);
  for (int loss = 0; loss < 2; ++loss) flow.law.on_spurious_loss(sent);
  EXPECT_DOUBLE_EQ(flow.law.weight(), 1);
  EXPECT_NEAR(flow.allowance().rate / before, 1, 1e-9);
}

// A window counts as at least 20 packets.
TEST(Law, CutsItsRateByThePartThatAHeavyOverflowTook) {
  Flow flow(Policy::fair, std::nullopt, 1ms);
  flow.deliver(kNic / 2, 1ms);
  const Rate before = flow.allowance().rate;
  for (int loss = 0; loss < 10; ++loss) flow.law.on_lost(flow.sample.packet, flow.sample.path.sent, flow.sample.now);
  EXPECT_NEAR(flow.allowance().rate / before, 0.6, 0.02);
}

TEST(Law, GivesAPartOfABidThatPartOfTheRate) {
  for (const BurstProgress& burst : {at(0.5), overdue(0.1)}) {
    Flow whole(Policy::taketurns, burst, 1ms);
    Flow quarter(Policy::taketurns, burst, 1ms);
    quarter.sample.bid_part = 0.25;
    for (Flow* flow : {&whole, &quarter}) {
      flow->law.on_resume(flow->sample, 1s);
      flow->meet(1ms);
    }
    EXPECT_NEAR(quarter.allowance().rate / whole.allowance().rate, 0.25, 0.001);
  }
}

TEST(Law, DoesNotLetOneSampleCollapseItsRateOnALongPath) {
  Flow flow(Policy::taketurns, at(0), 0us);
  flow.sample.path.min_round_trip = 50ms;
  flow.law.on_resume(flow.sample, 1s);
  flow.sample.path.queueing = 5ms;
  flow.sample.path.round_trip = 55ms;
  flow.law.on_sample(flow.sample);
  EXPECT_GT(flow.allowance().rate, kNic / 2);
}

TEST(Law, FollowsItsWeightAtOnceOnALongPathAndNoFurtherThanTheQueueAllows) {
  // The rate behind a queue of 1 ms halfway through a burst, of a flow that had settled behind another at `done`.
  const auto rate_after = [](double done, Duration queue) {
    Law law({.params = kParams, .nic_rate = kNic, .nic_rate_is_stated = true, .queue_budget = 10ms});
    FlowSample sample{.packet = Bytes(1500), .path = {.has_samples = true, .min_round_trip = 3ms}, .burst = at(done)};
    const auto meet = [&](Duration delay, Duration time) {
      sample.path.sent = sample.now += sample.path.since_last_batch = time;
      sample.path.queueing = delay;
      sample.path.round_trip = delay + 3ms;
      law.on_sample(sample);
    };
    law.on_resume(sample, kForever);
    for (int trip = 0; trip < 200; ++trip) meet(queue, 4ms);
    sample.burst = at(0.5);
    meet(1ms, 1us);
    return law.rate();
  };
  for (const Duration queue : {1000us, 500us}) EXPECT_NEAR(rate_after(0, queue) / rate_after(0.5, 1ms), 1, 0.1);
}

TEST(Law, FollowsItsWeightOverAFewShortRoundTripsAndNoFurtherThanTheQueueAllows) {
  const Rate due = Flow(Policy::taketurns, at(0.5), 1ms).allowance().rate;
  for (const Duration first_queue : {1000us, 500us}) {
    Flow flow(Policy::taketurns, at(0), first_queue);
    flow.sample.burst = at(0.5);
    flow.meet(1ms);
    EXPECT_LT(flow.allowance().rate / due, 0.9);
    for (int trip = 0; trip < 5; ++trip) {
      flow.meet(1ms);
      EXPECT_LT(flow.allowance().rate / due, 1.1);
    }
    EXPECT_GT(flow.allowance().rate / due, 0.9);
  }
}

TEST(Law, PacesADrainWhoseWindowIsLessThanAPacket) {
  Flow flow(Policy::fair, std::nullopt, 2ms);
  for (int trip = 0; trip < 100 && !flow.allowance().is_draining; ++trip) flow.deliver(kNic / 50, 2ms);
  const Allowance drain = flow.allowance();
  ASSERT_TRUE(drain.is_draining);
  ASSERT_LT(drain.window, flow.sample.packet);
  EXPECT_LE(drain.rate * 2ms, drain.window);
}

TEST(Law, KeepsItsRateThroughALossThatNoQueueExplains) {
  Flow flow(Policy::fair, std::nullopt, 0us);
  flow.law.on_lost(flow.sample.packet, flow.sample.path.sent, flow.sample.now);
  EXPECT_EQ(flow.allowance().rate, kNic);
}

TEST(Law, EndsADrainThoughOnlyAnEmptyMessageWaits) {
  Flow flow(Policy::fair, std::nullopt, 9ms);
  for (int trip = 0; trip < 100 && !flow.allowance().is_draining; ++trip) flow.meet(9ms);
  ASSERT_TRUE(flow.allowance().is_draining);
  flow.sample.backlog = {};
  for (int trip = 0; trip < 50; ++trip) flow.meet(0us);
  EXPECT_FALSE(flow.allowance().is_draining);
}

TEST(Law, KeepsTheFloorOfAnOverdueFlowWhateverItsPeerReports) {
  BurstProgress ahead = overdue(0.8);
  ahead.slowest = 0;
  EXPECT_GT(Flow(Policy::taketurns, ahead, 100us).law.weight(), 1);
}

TEST(Law, TakesTheFloorFromAFlowThatLeadsItsJobWhileTheBufferOverflows) {
  BurstProgress ahead = overdue(0.2);
  ahead.slowest = 0.1;
  Flow flow(Policy::taketurns, ahead, 100us);
  const double floor = flow.law.weight();
  for (int trip = 1; trip <= 300; ++trip) {
    flow.meet(100us);
    if (trip % 10 == 0) flow.law.on_lost(flow.sample.packet, flow.sample.path.sent, flow.sample.now);
  }
  EXPECT_LT(flow.law.weight(), 0.3 * floor);
}

TEST(Law, TakesTheFloorFromAFlowThatIsFarAheadOfALaggardThatMoves) {
  BurstProgress ahead = overdue(0.3);
  ahead.slowest = 0.1;
  Flow flow(Policy::taketurns, ahead, 100us);
  const double floor = flow.law.weight();
  for (int trip = 1; trip <= 300; ++trip) {
    flow.meet(100us);
    if (trip % 10 == 0) flow.law.on_lost(flow.sample.packet, flow.sample.path.sent, flow.sample.now);
  }
  EXPECT_LT(flow.law.weight(), 0.3 * floor);
}

// Its receiver may report an upload of its own, which hardly moves.
TEST(Law, LeavesTheFloorToAFlowThatIsFarAheadOfAnUnrelatedBurst) {
  BurstProgress ahead = overdue(0.2);
  ahead.slowest = 0;
  Flow flow(Policy::taketurns, ahead, 100us);
  const double floor = flow.law.weight();
  for (int trip = 1; trip <= 300; ++trip) {
    flow.meet(100us);
    if (trip % 10 == 0) flow.law.on_lost(flow.sample.packet, flow.sample.path.sent, flow.sample.now);
  }
  EXPECT_GT(flow.law.weight(), 0.7 * floor);
}

TEST(Law, KeepsTheFloorOfAnOverdueFlowThroughLightLossBehindAQueue) {
  Flow flow(Policy::taketurns, overdue(0.1), 100us);
  const double floor = flow.law.weight();
  for (int trip = 1; trip <= 300; ++trip) {
    flow.meet(100us);
    if (trip % 10 == 0) flow.law.on_lost(flow.sample.packet, flow.sample.path.sent, flow.sample.now);
  }
  EXPECT_GT(flow.law.weight(), 0.7 * floor);
}

TEST(Law, FindsABurstOverdueThoughAllItsBurstsHaveLost) {
  Flow flow(Policy::taketurns, overdue(0.1), 100us);
  const double floor = flow.law.weight();
  for (int burst = 0; burst < 30; ++burst) {
    ++flow.sample.burst_number;
    flow.law.on_resume(flow.sample, 1s);
    for (int trip = 0; trip < 20; ++trip) flow.deliver(kNic / 10, trip % 2 == 0 ? 100us : 200us);
  }
  EXPECT_GT(flow.law.weight(), 0.9 * floor);
}

TEST(Law, GivesTrafficWithoutBurstsNoMoreOnALongerPath) {
  EXPECT_EQ(Flow(Policy::taketurns, std::nullopt, 1ms, 5).law.weight(), 1);
}

TEST(Law, FindsABurstOverdueThatIsFarSmallerThanWasExpected) {
  Flow flow(Policy::taketurns, at(0), 100us);
  flow.sample.backlog = flow.sample.burst->size * 0.05;
  flow.law.on_resume(flow.sample, 1s);
  flow.meet(100us);
  flow.sample.burst->age = flow.sample.backlog / kNic;
  flow.meet(100us);
  EXPECT_GT(flow.law.weight(), 1);

  flow.sample.backlog = flow.sample.burst->size;
  flow.meet(100us);
  EXPECT_LT(flow.law.weight(), 0.5);
}

}  // namespace
}  // namespace taketurns
