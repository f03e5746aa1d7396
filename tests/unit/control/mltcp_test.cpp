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

  void tell(Fate fate, Time sent) {
    flow_.now = now_;
    const Outcome packet{fate, kPacket, sent};
    reno_.on_ack({flow_, {}, {&packet, 1}});
  }

  /// Returns by how many packets the window grew.
  double round_trip() {
    const double before = packets();
    now_ += 10ms;
    for (int i = 0; i < std::lround(before); ++i) tell(Fate::delivered, now_ - 1ms);
    return packets() - before;
  }

  static constexpr Rate kNic = Rate::bits_per_second(1e9);
  static constexpr Bytes kPacket{1500};
  Time now_;
  Params params_;
  FlowSample flow_{
      .packet = kPacket, .path = {.smoothed_round_trip = 10ms}, .share = {.burst = BurstProgress{Bytes(1000)}}};
  Mltcp reno_{{.params = params_, .nic_rate = kNic}};
};

TEST_F(MltcpWindow, DoublesThenHalvesOnceARoundTrip) {
  for (int i = 0; i < 4; ++i) round_trip();
  EXPECT_EQ(packets(), 160);
  tell(Fate::lost, now_ - 2ms);
  tell(Fate::lost, now_ - 1ms);
  EXPECT_EQ(packets(), 80);
  tell(Fate::spurious, now_ - 2ms);
  EXPECT_EQ(packets(), 80);
  tell(Fate::spurious, now_ - 1ms);
  EXPECT_EQ(packets(), 160);
}

TEST_F(MltcpWindow, GrowsFasterLateInTheBurst) {
  for (int i = 0; i < 4; ++i) round_trip();
  tell(Fate::lost, now_ - 1ms);
  EXPECT_NEAR(round_trip(), 0.25, 0.01);
  flow_.share.burst->delivered = Bytes(800);
  EXPECT_NEAR(round_trip(), 1.65, 0.03);
}

}  // namespace
}  // namespace taketurns
