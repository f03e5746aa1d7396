#include "control/loss_response.h"

#include <gmock/gmock.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

class Losses : public testing::Test {
 protected:
  /// Carries many packets, one in `period` of which is lost, at a queue of this many budgets.
  void carry(int period, double queue) {
    for (int packet = 1; packet <= 20'000; ++packet) {
      now_ += 1ms;
      packet % period == 0 ? response_.on_lost(queue, now_, now_) : response_.on_received(queue);
    }
  }

  static constexpr Rate kNic = Rate::bits_per_second(1e9);
  static constexpr Bytes kPacket{1500};
  Time now_;
  Settings settings_;
  PathDelay path_{kNic, kPacket};
  BurstTracker bursts_{settings_};
  BurstPart part_;
  LossResponse response_{{settings_, kNic, kPacket, path_, bursts_, part_}};
};

TEST_F(Losses, ABadCableCostsNothingEvenWhenTheLinkIsShared) {
  carry(16, 0);
  carry(16, 0.3);
  EXPECT_EQ(response_.penalty(), 0);
  EXPECT_EQ(response_.room(), 1);
}

TEST_F(Losses, AFullBufferShrinksTheToleranceUntilLossesEnd) {
  carry(100, 0.95);
  EXPECT_GT(response_.penalty(), 0);
  EXPECT_LT(response_.room(), 0.6);

  carry(1'000'000, 0.3);
  response_.on_round_trips(200);
  EXPECT_LT(response_.penalty(), 0.01);
  EXPECT_GT(response_.room(), 0.99);
}

TEST_F(Losses, SoDoesABufferFarSmallerThanTheBudget) {
  carry(1'000'000, 0);
  carry(16, 0.01);
  EXPECT_GT(response_.penalty(), 0);
  EXPECT_LT(response_.room(), 0.6);
}

}  // namespace
}  // namespace taketurns
