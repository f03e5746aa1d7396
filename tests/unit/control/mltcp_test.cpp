#include "control/mltcp.h"

#include <gmock/gmock.h>

#include <cmath>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

class MltcpWindow : public testing::Test {
 protected:
  MltcpWindow() { reno_.on_resume(flow_, kForever); }

  double packets() { return reno_.allowance(now_).window / kPacket; }

  /// Returns by how many packets the window grew.
  double round_trip() {
    const double before = packets();
    now_ += 10ms;
    for (int i = 0; i < std::lround(before); ++i) reno_.on_received(kPacket, now_ - 1ms, now_);
    return packets() - before;
  }

  static constexpr Rate kNic = Rate::bits_per_second(1e9);
  static constexpr Bytes kPacket{1500};
  Time now_;
  Params params_;
  FlowSample flow_{.packet = kPacket, .path = {.smoothed_round_trip = 10ms}, .burst = BurstProgress{Bytes(1000)}};
  Mltcp reno_{{.params = params_, .nic_rate = kNic}};
};

TEST_F(MltcpWindow, DoublesThenHalvesOnceARoundTrip) {
  for (int i = 0; i < 4; ++i) round_trip();
  EXPECT_EQ(packets(), 160);
  reno_.on_lost(kPacket, now_ - 2ms, now_);
  reno_.on_lost(kPacket, now_ - 1ms, now_);
  EXPECT_EQ(packets(), 80);
  reno_.on_spurious_loss(now_ - 2ms);
  EXPECT_EQ(packets(), 80);
  reno_.on_spurious_loss(now_ - 1ms);
  EXPECT_EQ(packets(), 160);
}

TEST_F(MltcpWindow, GrowsFasterLateInTheBurst) {
  for (int i = 0; i < 4; ++i) round_trip();
  reno_.on_lost(kPacket, now_ - 1ms, now_);
  EXPECT_NEAR(round_trip(), 0.25, 0.01);
  flow_.burst->delivered = Bytes(800);
  reno_.on_sample(flow_);
  EXPECT_NEAR(round_trip(), 1.65, 0.03);
}

}  // namespace
}  // namespace taketurns
