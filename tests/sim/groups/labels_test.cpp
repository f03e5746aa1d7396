// Calls whose labels differ, while the packets that say so are lost.
#include "collective/simulated_job.h"
#include "membership/farewell.h"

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

// Rank 0 may hear of the failure before it gets rank 1's call, and a farewell is short.
TEST(Labels, ThatDifferAreBothNamedInAFarewell) {
  Signature own{.kind = CallKind::all_reduce, .size = 4'000'000};
  Signature other = own;
  own.label.fill('x');
  std::ranges::copy(std::string_view("loss"), other.label.begin());
  EXPECT_THAT(to_reason(mismatch_in(2, describe_mismatch(own, other, "rank 0", "rank 1"))),
              testing::AllOf(HasSubstr(std::string(63, 'x')), HasSubstr("the label \"loss\"")));
}

}  // namespace
}  // namespace taketurns::collective
