// The work for a call must not grow with the number of calls that are under way.
#include "collective/simulated_job.h"

namespace taketurns::collective {
namespace {

TEST(Backlogs, OfReceivesAreNotLookedAtForEachNewOne) {
  constexpr uint64_t kReceives = 2000;
  for (const bool has_death : {false, true}) {
    SimulatedJob job(3);
    job.pass(1s);
    if (has_death) job.kill_visibly(2);
    job.pass(2s);
    uint64_t looks = 0;
    for (uint64_t id = 1; id <= kReceives; ++id, job.pass(100us)) {
      const Completion completion{kTimeout, [](const auto&, int) {}, [&] { return ++looks, Attention(); }, id};
      job.hosts[0].run([&] { job.process(0).communicator->receive({}, Group::kAnySource, 0, {}, completion); });
    }
    EXPECT_LT(looks, 20 * kReceives) << has_death;
  }
}

}  // namespace
}  // namespace taketurns::collective
