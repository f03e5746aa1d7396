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
