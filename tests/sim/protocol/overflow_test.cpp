// A receiver that is slower than its link, and whose socket overflows.
#include "protocol/spine_rig.h"

namespace taketurns {
namespace {

// The workers' least windows add up to more than the socket holds.
TEST(ReceiverOverflow, HoldsNoWorkerOfAnIncastForAPolicer) {
  constexpr int kWorkers = 12;
  SpineRig rig({{.rate = Rate::bits_per_second(100e9)}}, Rate::bits_per_second(100e9));
  SpineRig::Process& receiver = rig.add_process(0, Bytes(20'000));
  std::vector<SpineRig::Link> links;
  links.reserve(kWorkers);
  while (links.size() < kWorkers) links.push_back(rig.connect(rig.add_process(), receiver));
  for (const SpineRig::Link& link : links) {
    ASSERT_LT(rig.deliver(link, 1), 1s);
  }
  for (const SpineRig::Link& link : links) SpineRig::queue(link, 100);
  bool was_limited = false;
  for (const Time end = rig.now() + 2s; rig.now() < end;) {
    receiver.host.pause();
    rig.run_for(500us);
    receiver.host.resume();
    rig.run_for(1us);
    for (const SpineRig::Link& link : links) was_limited |= link.from.flow().policer_rate > Rate();
  }
  ASSERT_GT(receiver.host.overflows(), 1000);
  EXPECT_FALSE(was_limited);
  uint64_t total = 0;
  for (const SpineRig::Link& link : links) total += link.received;
  for (const SpineRig::Link& link : links) EXPECT_GT(1.5 * link.received * kWorkers, total);
}

}  // namespace
}  // namespace taketurns
