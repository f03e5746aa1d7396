#include "control/turn_policy.h"

#include <gtest/gtest.h>

#include <cmath>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// An endpoint with one flow, which has measured its link in two bursts.
class WeighedJob {
 public:
  static constexpr Rate kLink = Rate::bits_per_second(1e9);

  WeighedJob(Duration solo, Duration pause, Policy policy = Policy::taketurns)
      : size_(kLink * solo), policy_(policy, bursts_, job_) {
    for (int burst = 0; burst < 3; ++burst) {
      if (burst > 0) deliver(1);
      if (burst > 0) weight();
      bursts_.declare(size_, now_ += pause);
      bursts_.on_queued(part_, size_, now_);
    }
  }

  /// Delivers this part of the burst at the link's rate.
  void deliver(double part) {
    for (Bytes left = size_ * part; left > Bytes();) {
      const Bytes step = std::min(left, Bytes(64'000));
      bursts_.on_acknowledged(part_, step, now_ += step / kLink);
      left -= step;
    }
  }

  void wait(Duration time) {
    for (const Time end = now_ + time; now_ < end;) bursts_.on_path_alive(now_ += 1ms);
  }

  void next_burst() {
    bursts_.declare(size_, now_);
    bursts_.on_queued(part_, size_, now_);
  }

  void set_lead(double lead) {
    ProgressReport report;
    report.fill(static_cast<std::byte>(std::ceil(255 * (bursts_.progress()->fraction() - lead))));
    job_.on_report(this, report, now_);
  }
  void set_split(FlowSplit split) { part_.split = split; }

  double weight(FlowFacts flow = {}) {
    flow.now = now_;
    const Share share = policy_.share_of(params_, part_, flow);
    return share.part * std::exp(share.urgency);
  }

 private:
  Params params_;
  Bytes size_;
  BurstTracker bursts_;
  JobStanding job_{bursts_, 4ms};
  TurnPolicy policy_;
  BurstPart part_;
  Time now_;
};

TEST(TurnPolicy, KeepsALeaderFarAboveAFollowerThatHasWaitedForItWhateverTheirLength) {
  for (const Duration solo : {10ms, 100ms, 1'000ms, 10'000ms}) {
    WeighedJob leader(solo, 3 * solo);
    WeighedJob follower(solo, 3 * solo);
    leader.deliver(0.9);
    follower.wait(solo / 5);
    EXPECT_GT(leader.weight(), 8 * follower.weight()) << to_string(solo);
  }
}

TEST(TurnPolicy, KeepsAFollowerBelowALeaderForHalfOfItsWaitWhateverTheirLength) {
  for (const Duration solo : {10ms, 100ms, 1'000ms, 10'000ms}) {
    WeighedJob leader(solo, 3 * solo);
    WeighedJob follower(solo, 3 * solo);
    leader.deliver(0.7);
    follower.wait(solo * 2 / 5);
    EXPECT_GT(leader.weight(), 8 * follower.weight()) << to_string(solo);
  }
}

TEST(TurnPolicy, LiftsABurstAboveFairTrafficBeforeItHasLostItsSoloTime) {
  for (const Duration solo : {10ms, 100ms, 10'000ms}) {
    WeighedJob job(solo, 3 * solo);
    EXPECT_LT(job.weight(), 1);
    job.wait(solo * 3 / 4);
    EXPECT_GT(job.weight(), 1) << to_string(solo);
    job.wait(20 * solo);
    EXPECT_LT(job.weight(), 8) << to_string(solo);
  }
}

TEST(TurnPolicy, GivesALongBurstALowerFloor) {
  const auto floor_of = [](Duration solo) {
    WeighedJob job(solo, 3 * solo);
    job.weight();
    job.wait(3 * solo);
    return job.weight();
  };
  EXPECT_LT(floor_of(2s), 0.6 * floor_of(200ms));
}

TEST(TurnPolicy, FavoursShortBurstsOnlyIfTheJobPauses) {
  EXPECT_GT(WeighedJob(3ms, 100ms).weight(), 5 * WeighedJob(3ms, 0ms).weight());
  EXPECT_GT(WeighedJob(3ms, 100ms).weight(), 10 * WeighedJob(100ms, 100ms).weight());
}

TEST(TurnPolicy, TakesTheFloorFromAFlowThatIsAheadOfItsJob) {
  WeighedJob job(100ms, 300ms);
  job.deliver(0.2);
  job.wait(200ms);
  const double of_slowest = job.weight();
  job.set_lead(0.1);
  EXPECT_LT(job.weight(), of_slowest / 20);
}

TEST(TurnPolicy, KeepsTheFloorWhileItsPeerReportsOnOtherWork) {
  WeighedJob job(100ms, 300ms);
  const auto weight_after = [&](Duration wait) {
    job.deliver(0.2);
    job.wait(wait);
    job.set_lead(0.15);
    return job.weight();
  };
  const auto end_with_lead = [&](double lead) {
    job.deliver(0.7);
    job.set_lead(lead);
    job.weight();
    job.deliver(0.1);
    job.next_burst();
  };
  EXPECT_GT(weight_after(300ms), 2);
  end_with_lead(0.8);
  EXPECT_GT(weight_after(100ms), 2);
  end_with_lead(0);
  EXPECT_LT(weight_after(100ms), 0.1);
}

TEST(TurnPolicy, YieldsLessForALeadAmongHostsThatStall) {
  WeighedJob job(100ms, 300ms);
  job.deliver(0.5);
  const double of_slowest = job.weight();
  job.set_lead(0.15);
  EXPECT_LT(job.weight({.noise = 20us}), of_slowest / 20);
  EXPECT_GT(job.weight({.noise = 500us}), of_slowest / 6);
  EXPECT_LT(job.weight({.noise = 500us}), of_slowest / 2);
}

TEST(TurnPolicy, GivesWhatPartsOfABidYieldToTheirSlowestButNeverOverAWholeBid) {
  WeighedJob job(100ms, 300ms);
  job.deliver(0.5);
  const double whole = job.weight();
  job.set_split({.part = 1.0 / 16});
  const auto weight_of_slowest_behind = [&](double lead) {
    job.set_lead(lead);
    for (int ack = 0; ack < 100; ++ack) job.weight();
    job.set_lead(0);
    return job.weight();
  };
  EXPECT_NEAR(weight_of_slowest_behind(0), whole / 16, whole / 1000);
  EXPECT_GT(weight_of_slowest_behind(0.1), whole / 5);
  EXPECT_LT(weight_of_slowest_behind(0.5), whole * 1.01);
}

TEST(TurnPolicy, MakesUpForEveryTrunkOnlyOnceTheFlowStarves) {
  WeighedJob job(100ms, 300ms);
  EXPECT_LT(job.weight({.trunks = 3}), 3 * job.weight());
  job.wait(100ms);
  EXPECT_GT(job.weight({.trunks = 3}), 15 * job.weight());
}

TEST(TurnPolicy, GivesNothingForAStatedRate) {
  WeighedJob job(100ms, 300ms);
  job.wait(50ms);
  EXPECT_EQ(job.weight({.stated = WeighedJob::kLink * 50}), job.weight());
}

constexpr FlowFacts kShortPath{.round_trip = 1ms};
constexpr double kAboveTurnAndFloor = 15;

/// Loses a solo time of 100 ms, and delivers most of the burst.
WeighedJob& nearly_end_late(WeighedJob& job) {
  job.wait(100ms);
  job.deliver(0.8);
  return job;
}

TEST(Sprint, ComesOnlyNearTheEndOfALateBurst) {
  WeighedJob on_time(100ms, 300ms);
  on_time.deliver(0.8);
  EXPECT_LT(on_time.weight(kShortPath), kAboveTurnAndFloor);

  WeighedJob late(100ms, 300ms);
  late.wait(100ms);
  late.deliver(0.6);
  EXPECT_LT(late.weight(kShortPath), kAboveTurnAndFloor);
  late.deliver(0.2);
  EXPECT_GT(late.weight(kShortPath), kAboveTurnAndFloor);
}

TEST(Sprint, IsShortAndThenRests) {
  WeighedJob job(100ms, 300ms);
  nearly_end_late(job).weight(kShortPath);
  job.wait(11ms);
  EXPECT_LT(job.weight(kShortPath), kAboveTurnAndFloor);
  job.wait(40ms);
  EXPECT_GT(job.weight(kShortPath), kAboveTurnAndFloor);
}

TEST(TurnPolicy, BringsItsFloorSoonerAfterACrowdUnlessItHasHadTheRateOfItsNic) {
  const auto weight_after = [](Duration wait, double stated_in_links) {
    const FlowFacts flow{.stated = WeighedJob::kLink * stated_in_links};
    WeighedJob job(100ms, 300ms);
    job.wait(wait);
    job.weight(flow);
    job.deliver(1);
    job.next_burst();
    job.wait(40ms);
    return job.weight(flow);
  };
  EXPECT_GT(weight_after(200ms, 0), 1);
  EXPECT_EQ(weight_after(200ms, 50), weight_after(200ms, 4));
  EXPECT_LT(weight_after(80ms, 4), 0.2);
  EXPECT_LT(weight_after(200ms, 1), 0.2);
}

TEST(Sprint, IsLeftOutAtTheRateOfTheNicAndBehindALongQueue) {
  WeighedJob job(100ms, 300ms);
  EXPECT_LT(nearly_end_late(job).weight({.stated = WeighedJob::kLink, .round_trip = 1ms}), kAboveTurnAndFloor);
  EXPECT_LT(job.weight({.round_trip = 1ms, .has_room = false}), kAboveTurnAndFloor);
  EXPECT_GT(job.weight({.stated = WeighedJob::kLink * 50, .round_trip = 1ms}), kAboveTurnAndFloor);
}

TEST(Sprint, BecomesRareIfItFindsNothing) {
  WeighedJob job(100ms, 300ms);
  int sprints = 0;
  for (int burst = 0; burst < 100; ++burst) {
    sprints += nearly_end_late(job).weight(kShortPath) > kAboveTurnAndFloor ? 1 : 0;
    job.deliver(0.2);
    job.next_burst();
  }
  EXPECT_GE(sprints, 6);
  EXPECT_LE(sprints, 12);
}

TEST(TurnPolicy, IsFlatUnderFair) {
  WeighedJob job(100ms, 300ms, Policy::fair);
  job.deliver(0.5);
  job.wait(300ms);
  EXPECT_EQ(job.weight(), 1);
}

}  // namespace
}  // namespace taketurns
