#include <malloc.h>

#include "collective/simulated_job.h"

namespace taketurns::collective {
namespace {

// Each step of a change does this, and a job may change for ever within one timeout.
TEST(DeadlineTimers, KeepNothingForDeadlinesThatTheyHaveDropped) {
  SimulatedJob job(1, 1, {});
  job.hosts[0].run([&] {
    Core& core = job.process(0).environment.transport;
    const size_t before = mallinfo2().uordblks;
    for (int change = 0; change < 10'000; ++change) {
      DeadlineTimer timer(core, [] {});
      timer.fire_by(core.awake() + 30min);
      timer.fire_by(core.awake() + 5min);
    }
    EXPECT_LT(mallinfo2().uordblks, before + 10'000);
  });
}

}  // namespace
}  // namespace taketurns::collective
