// Fails allocations on the network threads. A program of its own, since it replaces operator new.
#include <gmock/gmock.h>

#include "collective/local_job.h"
#include "support/failing_allocations.h"
#include "support/known_fault.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

using FailedAllocation = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(FailedAllocation);

TEST_P(FailedAllocation, OpenBugFailsAGroupThatHasNoPartInIt) {
  is_test_thread = true;
  std::optional<Error> error;
  for (int64_t skipped = 0; skipped < 200 && !error; skipped += 5) {
    std::vector<Numbers> data{pattern(0, 200'000), pattern(1, 200'000)};
    LocalJob job(GetParam(), 2, 2);
    const Group alone(job.endpoints[0], {.members = {job.members[0]}, .name = "alone"});
    job.run([](Group& group, int) { return group.barrier(); });
    for (const auto& group : job.groups) group->set_timeout(2s);
    allocations_left = skipped;
    const auto sums =
        job.start([&](Group& group, int rank) { return group.all_reduce(bytes(data[rank]), DataType::int32); });
    for (const Operation& sum : sums) ASSERT_TRUE(sum.wait_for(60s)) << skipped;
    allocations_left = -1;
    error = alone.error();
  }
  expect_known_fault(error.has_value(), error ? error->what() : "no failure", Shows::by_chance);
}

TEST_P(FailedAllocation, GivesTheRightAnswerOrItsCause) {
  is_test_thread = true;
  int failures = 0;
  for (int64_t skipped = 0; skipped < 200; skipped += 5) {
    std::vector<Numbers> data{pattern(0, 200'000), pattern(1, 200'000)};
    const Numbers sum = sum_of(data);
    LocalJob job(GetParam(), 2, 2);
    job.run([](Group& group, int) { return group.barrier(); });
    for (const auto& group : job.groups) group->set_timeout(2s);  // The failed rank may be unable to tell the other.
    allocations_left = skipped;
    const auto sums =
        job.start([&](Group& group, int rank) { return group.all_reduce(bytes(data[rank]), DataType::int32); });
    for (int rank = 0; rank < job.size; ++rank) {
      ASSERT_TRUE(sums[rank].wait_for(60s)) << skipped;
      if (const std::optional<Error> error = sums[rank].error()) {
        failures += error->code() == ErrorCode::system ? 1 : 0;
        EXPECT_THAT(error->what(), testing::ContainsRegex("bad_alloc|memory|rank [01]")) << skipped;
      } else {
        EXPECT_TRUE(data[rank] == sum) << skipped;
      }
    }
    allocations_left = -1;
  }
  EXPECT_GT(failures, 0);
}

}  // namespace
}  // namespace taketurns
