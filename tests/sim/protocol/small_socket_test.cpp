// A receiver whose socket holds far less than a long path does.
#include "protocol/spine_rig.h"

namespace taketurns {
namespace {

constexpr Rate kPathRate = Rate::bits_per_second(2e9);
constexpr Bytes kOldDefault{212'992};
constexpr Bytes kNewDefault{4 << 20};

struct BurstResult {
  double part_of_rate;
  double resent;
};

/// Measures a burst of 200 MB over 40 ms, after two others.
BurstResult third_burst(Bytes socket, const sim::HostOptions& receiver = {}) {
  SpineRig rig({{kPathRate, 20ms}}, kPathRate);
  SpineRig::Process& sender = rig.add_process();
  const SpineRig::Link link = rig.connect(sender, rig.add_process(0, socket, receiver));
  for (int burst = 0; burst < 2; ++burst) {
    rig.deliver(link, 200);
    rig.run_for(300ms);
  }
  const FlowStatistics before = sender.flow();
  const Duration time = rig.deliver(link, 200);
  return {Seconds(Bytes(200'000'000) / kPathRate) / time,
          (sender.flow().retransmitted - before.retransmitted) / (sender.flow().sent - before.sent)};
}

TEST(SmallSocket, DoesNotLimitALongPath) {
  const double ample = third_burst(Bytes(64 << 20)).part_of_rate;
  for (const Bytes socket : {kOldDefault, kNewDefault}) {
    const BurstResult outcome = third_burst(socket);
    EXPECT_GT(outcome.part_of_rate, 0.95 * ample) << to_string(socket);
    EXPECT_LT(outcome.resent, 0.01) << to_string(socket);
  }
}

TEST(SmallSocket, AReceiverThatStallsLosesLittleAndStillGains) {
  const BurstResult outcome = third_burst(kOldDefault, {.longest_absence = 5ms, .time_between_absences = 50ms});
  EXPECT_GT(outcome.part_of_rate, 5 * (kOldDefault / 40ms / kPathRate));
  EXPECT_LT(outcome.resent, 0.05);
}

}  // namespace
}  // namespace taketurns
