#include "control/mltcp.h"

#include <gmock/gmock.h>

#include <cmath>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

class MltcpWindow : public testing::Test {
 protected:
  MltcpWindow() {
    path_.add({now_, kPacket, 5ms, 68s, 10ms, 10ms});
    bursts_.declare(Bytes(1000), now_);
    bursts_.on_queued(part_, Bytes(1000), now_);
  }

  double packets() { return reno_.allowance(now_).window / kPacket; }

  /// Returns by how many packets the window grew.
  double round_trip() {
    const double before = packets();
    now_ += 10ms;
    for (int i = 0; i < std::lround(before); ++i) reno_.on_received(kPacket, now_ - 1ms);
    return packets() - before;
  }

  static constexpr Rate kNic = Rate::bits_per_second(1e9);
  static constexpr Bytes kPacket{1500};
  Time now_;
  Settings settings_;
  PathDelay path_{kNic, kPacket};
  BurstPart part_;
  BurstTracker bursts_{settings_};
  Mltcp reno_{{settings_, kNic, kPacket, path_, bursts_, part_}};
};

TEST_F(MltcpWindow, DoublesThenHalvesOnceARoundTrip) {
  for (int i = 0; i < 4; ++i) round_trip();
  EXPECT_EQ(packets(), 160);
  reno_.on_lost(now_ - 2ms, now_);
  reno_.on_lost(now_ - 1ms, now_);
  EXPECT_EQ(packets(), 80);
  reno_.on_found(now_ - 2ms);
  EXPECT_EQ(packets(), 80);
  reno_.on_found(now_ - 1ms);
  EXPECT_EQ(packets(), 160);
}

TEST_F(MltcpWindow, GrowsFasterLateInTheBurst) {
  for (int i = 0; i < 4; ++i) round_trip();
  reno_.on_lost(now_ - 1ms, now_);
  EXPECT_NEAR(round_trip(), 0.25, 0.01);
  bursts_.on_acknowledged(part_, Bytes(800), now_);
  EXPECT_NEAR(round_trip(), 1.65, 0.03);
}

}  // namespace
}  // namespace taketurns
