// Calls whose labels differ, while the packets that say so are lost.
#include "collective/simulated_job.h"

namespace taketurns::collective {
namespace {

TEST(Labels, ThatDifferTakeNoDataThoughItOutrunsTheSignature) {
  SimulatedJob job(2);
  const auto broadcast = [&](int rank, char label) {
    job.data[rank] = pattern(rank, 200'000);
    job.call(rank, [&, rank, label](const Planner& planner) {
      Plan plan = planner.broadcast(bytes(job.data[rank]), 0);
      plan.call.label = {label};
      return plan;
    });
  };
  for (const int rank : {0, 1}) broadcast(rank, 'a');
  job.pass(1s);
  job.passes = [](const sim::Datagram& datagram) {
    return datagram.bytes.size() < sizeof(Signature) || datagram.bytes.size() > 3 * sizeof(Signature);
  };
  broadcast(0, 'a');
  broadcast(1, 'b');
  job.pass(300ms);
  job.passes = [](const sim::Datagram&) { return true; };
  job.pass(2s);
  for (const Outcome& outcome : job.outcomes)
    EXPECT_TRUE(outcome.error && outcome.error->code() == ErrorCode::incompatible);
  EXPECT_TRUE(job.data[1] == pattern(1, 200'000));
}

}  // namespace
}  // namespace taketurns::collective
