// What a flow has once measured must not set it apart from its neighbours for good.
#include "control/flow_gauge.h"

#include <gtest/gtest.h>

#include "base/nic_rate.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Bytes kPacket{1500};
constexpr Duration kGap = 100us;  // Between packets, at 120 Mbit/s.
const Params kParams;

struct Spell {
  Duration length;
  Duration least_trip = 10us;
  bool is_bunched = false;  // Packets arrive ten at a time.
  int busy_flows = 1;
};

/// A flow that has timed each of its packets through these spells, and then through a calm one.
FlowGauge gauge_after(std::vector<Spell> spells, Duration calm = 4s) {
  FlowGauge gauge({.params = kParams, .nic_rate = kUnknownNicRate, .queue_budget = 10ms});
  FlowSample flow{.now = Time(1h), .packet = kPacket, .path = {.since_last_batch = kGap, .batch = kPacket}};
  gauge.on_resume(flow, kForever);
  spells.push_back({calm});
  for (const Spell& spell : spells) {
    for (int64_t packet = 0; packet < spell.length / kGap; ++packet) {
      PathEstimate& path = flow.path;
      const Duration delay = 1ms + (spell.is_bunched ? 9 - packet % 10 : 0) * kGap;
      path.has_samples = true;
      path.sent = std::exchange(flow.now, flow.now + kGap);
      path.arrival_gap = kGap + delay - std::exchange(path.queueing, delay);
      path.min_round_trip = spell.least_trip;
      path.round_trip = path.smoothed_round_trip = spell.least_trip + delay;
      flow.busy_flows = spell.busy_flows;
      gauge.on_sample(flow, /*is_disturbed=*/false, /*is_bidding=*/true);
      gauge.on_received(kPacket);
    }
  }
  return gauge;
}

constexpr Spell kBehindAQueue{.length = 1s, .least_trip = 15ms, .is_bunched = true};

TEST(FlowGauge, ForgetsTheNoiseThatItMeasuredWhileItsPathSeemedLong) {
  const FlowGauge usual = gauge_after({});
  ASSERT_GT(gauge_after({kBehindAQueue}, 0s).noise(), 10 * usual.noise());
  EXPECT_NEAR(gauge_after({kBehindAQueue}).noise() / usual.noise(), 1, 0.01);
}

TEST(FlowGauge, ForgetsAJitterThatItCanNoLongerMeasure) {
  ASSERT_GT(gauge_after({kBehindAQueue}, 0s).jitter(), kGap);
  EXPECT_EQ(gauge_after({kBehindAQueue}).jitter(), 0s);
}

TEST(FlowGauge, KeepsAJitterThatItGoesOnMeasuring) {
  EXPECT_EQ(gauge_after(std::vector(5, kBehindAQueue), 0s).jitter(), gauge_after({kBehindAQueue}, 0s).jitter());
}

TEST(FlowGauge, ForgetsTheFlowsThatOnceSharedItsNic) {
  constexpr Spell kAllToAll{.length = 10ms, .busy_flows = 63};
  EXPECT_TRUE(gauge_after({kAllToAll}, 100ms).is_fast());
  EXPECT_FALSE(gauge_after({kAllToAll}).is_fast());
}

}  // namespace
}  // namespace taketurns
