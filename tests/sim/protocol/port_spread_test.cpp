#include "path/port_spread.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "wire/frames.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

class PortSpreadTest : public testing::Test {
 protected:
  static constexpr int kPorts = 32;

  /// `part_of_link` gives what so many ports carry. Returns its mean.
  double send_for(Duration time, const std::function<double(int)>& part_of_link) {
    double sum = 0;
    for (const Time end = now_ + time; now_ < end;) {
      const double part = std::min(part_of_link(spread_.width()), 1.0);
      spread_.on_received(Bytes(100'000) * part, now_ += 500us, 2ms);
      sum += part;
    }
    return sum / static_cast<double>(time / 500us);
  }
  static auto beside(int neighbours) {
    return [neighbours](int ports) { return 1.0 * ports / (ports + neighbours); };
  }
  static auto capped_at(double part) {
    return [part](int ports) { return ports * part; };
  }
  void overtake(bool is_path_probe, Duration by) {
    now_ += 1ms;
    spread_.on_arrival(now_ + 10us, to_ticks(now_), false, 20us);
    spread_.on_arrival(now_, to_ticks(now_ + by), is_path_probe, 20us);
  }

  Time now_{1h};
  PortSpread spread_{kPorts};
};

TEST_F(PortSpreadTest, NarrowsSoonWherePortsAddNoRate) {
  EXPECT_EQ(spread_.width(), kPorts);
  send_for(200ms, beside(0));
  EXPECT_EQ(spread_.width(), 2);
}

TEST_F(PortSpreadTest, LeavesEachNeighbourInAFairQueueHalfOfItsShare) {
  for (const int neighbours : {1, 2, 5, 20, 3, 1}) {
    send_for(5s, beside(neighbours));
    const double left = 1 - send_for(5s, beside(neighbours));
    EXPECT_GT(left / neighbours, 0.55 / (neighbours + 1)) << neighbours;
  }
}

TEST_F(PortSpreadTest, FillsALinkThatCapsEachPort) {
  for (const double cap : {0.04, 0.8, 0.36, 0.1, 0.5}) {
    send_for(5s, capped_at(cap));
    EXPECT_GT(send_for(5s, capped_at(cap)), 0.98) << cap;
  }
}

TEST_F(PortSpreadTest, TakesNeitherPausesNorYieldingForACapThatHasRisen) {
  for (int burst = 0; burst < 100; ++burst) {
    send_for(30ms, [](int ports) { return std::min(ports * 0.1, 0.05); });
    const double part = send_for(100ms, capped_at(0.1));
    EXPECT_GT(part, burst < 2 ? 0 : 0.55) << burst;
    now_ += 200ms;
  }
  EXPECT_GT(send_for(5s, capped_at(0.1)), 0.98);
}

TEST_F(PortSpreadTest, UsesAllPortsForGoodOnceProbesHaveBeenOvertaken) {
  send_for(1s, beside(0));
  for (int time = 0; time < 5; ++time) {
    overtake(true, 10us);
    overtake(false, 1ms);  // Two queues of one link can do this to data.
  }
  EXPECT_TRUE(spread_.is_narrow());
  EXPECT_EQ(spread_.last_overtaken(), now_);
  overtake(true, 50us);
  overtake(true, 50us);
  send_for(10s, beside(0));
  EXPECT_EQ(spread_.width(), kPorts);
}

}  // namespace
}  // namespace taketurns
