// Fails the allocations of the thread that keeps the status files. A program of its own, since it replaces operator
// new.
#include <gmock/gmock.h>

#include "base/despite_exceptions.h"
#include "collective/local_job.h"
#include "status/folder.h"
#include "status/modelled_job.h"
#include "support/eventually.h"
#include "support/failing_allocations.h"
#include "support/temporary_folder.h"
#include "telemetry/status_files.h"

namespace taketurns::status {
namespace {

/// The parameter says whether the later allocations fail too.
using StatusFilesWithoutMemory = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(OnceAndForGood, StatusFilesWithoutMemory, testing::Bool());

TEST_P(StatusFilesWithoutMemory, StayWholeAndNeverAbortTheProcess) {
  const TemporaryFolder folder;
  Snapshot snapshot = ModelledJob{.name = "a name that is too long to lie within its string", .history = 3s}.files()[0];
  const telemetry::StatusFiles files(folder.path(), snapshot.process);
  files.write(snapshot);
  is_test_thread = false;
  allocations_keep_failing = GetParam();
  int64_t skipped = 0;
  for (bool has_failed = true; has_failed; ++skipped) {
    allocations_left = skipped;
    despite_exceptions([&] {
      files.write(snapshot);
      files.sweep(true);
    });
    has_failed = allocations_left.exchange(-1) <= 0;
    ASSERT_EQ(read_folder(folder.path()).snapshots.size(), 1) << skipped;
    ASSERT_EQ(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 2) << skipped;
  }
  EXPECT_GT(skipped, 10);
}

void sum_on_shards_while_allocations_fail(int64_t skipped) {
  const GroupEndpointOptions options{
      {.listen = Address::ipv4(0x7f000001, 0), .key = Key::generate(), .settings = {.shared_memory = false}}, 2};
  std::vector<Numbers> data{pattern(0, 4'000'000), pattern(1, 4'000'000)};
  const Numbers sum = sum_of(data);
  const std::array<GroupEndpoint, 2> endpoints{GroupEndpoint(options), GroupEndpoint(options)};
  const std::vector<Address> members{endpoints[0].address(), endpoints[1].address()};
  std::array<Group, 2> groups{Group(endpoints[0], {0, members}), Group(endpoints[1], {1, members})};
  for (const Operation& barrier : {groups[0].barrier(), groups[1].barrier()}) barrier.wait();
  for (Group& group : groups) group.set_timeout(2s);  // The failed rank may be unable to tell the other.
  allocations_left = skipped;
  const std::array sums{groups[0].all_reduce(bytes(data[0]), DataType::int32),
                        groups[1].all_reduce(bytes(data[1]), DataType::int32)};
  std::ignore = sums[0].wait_for(300ms);  // New endpoints cause a write within this time.
  allocations_left = -1;
  for (const int rank : {0, 1}) {
    ASSERT_TRUE(sums[rank].wait_for(60s));
    EXPECT_TRUE(sums[rank].error() || data[rank] == sum);
  }
}

TEST_P(StatusFilesWithoutMemory, OutliveTheFailuresOfAShardedJob) {
  is_test_thread = true;
  allocations_keep_failing = GetParam();
  static const TemporaryFolder folder;  // A process keeps the first folder that it is given.
  setenv("TAKETURNS_STATUS_DIR", folder.path().c_str(), 1);
  for (int64_t skipped = 0; skipped < 400; skipped += 1 + skipped / 2) {
    SCOPED_TRACE(skipped);
    sum_on_shards_while_allocations_fail(skipped);
  }
  EXPECT_TRUE(eventually([] {
    const Folder found = read_folder(folder.path());
    return found.snapshots.size() == 1 && found.snapshots[0].has_ended;
  }));
}

}  // namespace
}  // namespace taketurns::status
