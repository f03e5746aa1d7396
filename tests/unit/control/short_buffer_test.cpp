// The law on a buffer that holds only a few batches.
#include <gtest/gtest.h>

#include "control/law.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// A flow with default settings, whose queue now and then overflows a buffer of 300 us.
struct Flow {
  explicit Flow(double gbits)
      : law({.params = params,
             .policy = Policy::fair,
             .nic_rate = Rate::bits_per_second(gbits * 1e9),
             .nic_rate_is_stated = true,
             .queue_budget = 10ms,
             .routers = 2}) {
    law.on_resume(sample, kForever);
    meet(0us);
    overflow();
  }

  void meet(Duration queue) {
    sample.path.since_last_batch = sample.now - std::exchange(sample.path.sent, sample.now);
    sample.path.queueing = queue;
    sample.path.round_trip = sample.path.smoothed_round_trip = queue + 300us;
    sample.now += 50us;
    law.on_sample(sample);
  }

  /// Returns the part of its weight that the flow gives up for losing a twentieth of its window.
  double overflow() {
    for (int count = 0; count < 10'000; ++count) meet(0us);
    meet(300us);
    meet(300us);
    const double before = law.weight();
    law.on_lost(law.allowance(sample.now).window * 0.05, sample.path.sent, sample.now);
    return 1 - law.weight() / before;
  }

  const Params params;
  Law law;
  FlowSample sample{.now = Time(1h),
                    .packet = Bytes(9000),
                    .backlog = Bytes(100'000'000),
                    .path = {.has_samples = true, .batch = Bytes(63'000), .min_round_trip = 100us}};
};

TEST(ShortBuffer, ChanceOverflowsLowerTheWeightLittle) {
  const double with_room = Flow(100).overflow();
  EXPECT_GT(with_room, 0.03);
  EXPECT_LT(Flow(10).overflow(), with_room / 3);
}

TEST(ShortBuffer, LateRepliesDoNotOpenTheWindowFarBeyondIt) {
  Flow flow(10);
  flow.sample.reply_allowance = 10ms;
  flow.meet(200us);
  EXPECT_LT(flow.law.allowance(flow.sample.now).window, Rate::bits_per_second(10e9) * 1ms);
}

// That is what ends a policer's limit which a flow's first losses gave it by mistake.
TEST(ShortBuffer, ASlowFlowSeesThatItIsFull) {
  Flow flow(2.9);
  flow.meet(300us);
  EXPECT_TRUE(flow.law.gauge().sees_high_queue(flow.sample.now));
}

}  // namespace
}  // namespace taketurns
