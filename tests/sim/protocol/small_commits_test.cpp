#include <gtest/gtest.h>

#include "context/context.h"
#include "two_machines.h"

namespace taketurns {
namespace {

struct SmallCommits : testing::Test, TwoMachines {
  /// Rounded up to 100 us.
  Duration time_to_acknowledge(SendStream& sender, bool flushes) {
    const Time began = bed.now();
    sender.send({messages[0]});
    sender.set_flushing(flushes);
    while (sender.acknowledged() != sender.queued() && bed.now() < began + 1s) bed.run_for(100us);
    sender.set_flushing(false);
    return bed.now() - began;
  }
};

TEST_F(SmallCommits, AreDelayedOnlyWhileTheSenderDoesNotFlush) {
  b.open_sink();
  SendStream& sender = a.open_sender(b);
  for (const bool flushes : {false, true, false, true}) {
    bed.run_for(1s);
    int delayed = 0;
    for (int message = 0; message < 20; ++message) delayed += int{time_to_acknowledge(sender, flushes) >= kMaxAckDelay};
    // A commit that nobody waits for may still leave early, with the answer to a heartbeat or a probe.
    EXPECT_TRUE(flushes ? delayed == 0 : delayed >= 10) << delayed;
  }
}

}  // namespace
}  // namespace taketurns
