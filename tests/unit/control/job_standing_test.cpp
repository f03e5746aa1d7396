#include "control/job_standing.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

struct StandingWorker {
  void queue(BurstPart& part, int size, Time now = {}) {
    bursts.on_queued(part, Bytes(size), now);
    job.follow(part);
  }
  void deliver(BurstPart& part, int size, Time now = {}) {
    bursts.on_acknowledged(part, Bytes(size), now);
    job.follow(part);
  }

  BurstTracker bursts;
  JobStanding job{bursts, 4ms};
};

TEST(JobStanding, FollowsTheSlowestFlowOfAnEndpoint) {
  StandingWorker worker;
  BurstPart fast;
  BurstPart slow;
  worker.bursts.declare(Bytes(4000), {});
  worker.queue(fast, 3000);
  worker.queue(slow, 1000);
  worker.deliver(fast, 1500);
  worker.deliver(slow, 100);
  EXPECT_EQ(worker.job.slowest({}), 0.1);

  worker.deliver(slow, 900);
  EXPECT_EQ(worker.job.slowest({}), 0.625);
}

/// It has delivered half of a burst of 10 MB, at 1 GB/s until it then waited for `lost`.
struct HalfwayWorker : StandingWorker {
  explicit HalfwayWorker(Duration lost = {}) : now(Time() + 5ms + lost) {
    for (int sample = 0; sample < 1000; ++sample) job.on_round_trip(100us);
    bursts.declare(Bytes(10'000'000), {});
    queue(part, 10'000'000);
    deliver(part, 5'000'000, Time() + 5ms);
    bursts.on_path_alive(now);
  }

  BurstPart part;
  Time now;
};

TEST(JobStanding, NeedsNewsOnlyWhileItLosesTime) {
  EXPECT_FALSE(HalfwayWorker().job.needs_news());
  HalfwayWorker late(2ms);
  EXPECT_TRUE(late.job.needs_news());
  HalfwayWorker in_a_ring(2ms);
  in_a_ring.job.on_report(&late, late.job.report(late.now).value(), late.now);
  EXPECT_FALSE(in_a_ring.job.needs_news());
  late.deliver(late.part, 5'000'000, late.now + 5ms);
  EXPECT_FALSE(late.job.needs_news());
}

TEST(JobStanding, YieldsForAWhileToNewsOfTheSameBurstAndToNoOther) {
  const auto slowest_after = [](Duration since_start, uint64_t size, Duration later = {}) {
    HalfwayWorker worker;
    worker.job.on_news({.since_start = since_start, .size = size}, worker.now);
    return worker.job.slowest(worker.now + later);
  };
  EXPECT_EQ(slowest_after(4ms, 7'000'000), 0);
  EXPECT_EQ(slowest_after(4ms, 7'000'000, 1ms), 0.5);
  EXPECT_EQ(slowest_after(12ms, 7'000'000), 0.5);
  EXPECT_EQ(slowest_after(4ms, 70'000'000), 0.5);
  EXPECT_EQ(slowest_after(kForever, UINT64_MAX), 0.5);
}

TEST(JobStanding, DoesNotYieldForAPeerThatHasNothingLeftToSend) {
  StandingWorker own;
  StandingWorker peer;
  BurstPart own_part;
  BurstPart peer_part;
  const Time now;
  for (StandingWorker* worker : {&own, &peer}) worker->bursts.declare(Bytes(2000), now);
  own.queue(own_part, 2000);
  own.deliver(own_part, 1500);
  peer.queue(peer_part, 1000);
  own.job.on_report(&peer, peer.job.report(now).value(), now);
  EXPECT_EQ(own.job.slowest(now), 0);

  peer.deliver(peer_part, 1000, now + 1ms);
  own.job.on_report(&peer, peer.job.report(now + 1ms).value(), now + 1ms);
  EXPECT_EQ(own.job.slowest(now + 1ms), 0.75);
  EXPECT_FALSE(peer.job.report(now + 1s));
}

}  // namespace
}  // namespace taketurns
