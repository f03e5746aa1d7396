// Groups whose ranks deal their large transfers among real threads.
#include <gmock/gmock.h>

#include <cstring>

#include "base/random.h"
#include "engine/shard_layout.h"
#include "local_job.h"
#include "support/eventually.h"
#include "support/throws_error.h"

namespace taketurns {
namespace {

using Floats = std::vector<float>;

class ShardedJob {
 public:
  static constexpr size_t kCount = 1'500'001;

  explicit ShardedJob(const std::vector<int>& shards) {
    GroupEndpointOptions options{{.listen = Address::ipv4(0x7f000001, 0), .key = Key::generate()}};
    options.settings.shared_memory = false;
    std::vector<Address> members;
    for (const int count : shards) {
      options.shards = count;
      members.push_back(endpoints.emplace_back(options).address());
    }
    for (int rank = 0; rank < std::ssize(shards); ++rank) {
      groups.push_back(std::make_unique<Group>(endpoints[rank], GroupOptions{rank, members}));
      Random random(rank);
      std::ranges::generate(inputs_.emplace_back(kCount), [&] { return static_cast<float>(random.uniform()); });
    }
  }

  std::vector<Operation> start_sum() {
    sums = inputs_;
    std::vector<Operation> operations;
    operations.reserve(groups.size());
    for (const auto& group : groups)
      operations.push_back(group->all_reduce(bytes(sums[group->rank()]), DataType::float32, Reduction::sum));
    return operations;
  }
  void sum() {
    for (const Operation& operation : start_sum()) operation.wait();
  }
  /// Sums until rank 0 has opened stripes, and then once more.
  bool sum_until_dealt() {
    const auto is_stripe = [](const StreamStatus& stream) {
      return stream.name.starts_with("stripes/") && std::ranges::count(stream.name, '/') == 3 &&
             stream.state == StreamState::flowing;
    };
    const bool is_dealt =
        eventually([&] { return sum(), std::ranges::count_if(endpoints[0].statistics().senders, is_stripe) > 2; });
    sum();
    return is_dealt;
  }

  std::vector<Floats> sums;
  std::vector<GroupEndpoint> endpoints;
  std::vector<std::unique_ptr<Group>> groups;

 private:
  std::vector<Floats> inputs_;
};

TEST(GroupShards, TheBitsOfASumDoNotDependOnAnyRanksShards) {
  ShardedJob plain({1, 1, 1, 1});
  plain.sum();
  ShardedJob mixed({2, 3, 1, 2});
  ASSERT_TRUE(mixed.sum_until_dealt());
  for (const Floats& sum : mixed.sums) EXPECT_TRUE(sum == plain.sums[0]);
}

TEST(GroupShards, TheStatisticsShowOneFlowToEachPeer) {
  ShardedJob job({3, 2});
  ASSERT_TRUE(job.sum_until_dealt());
  const Statistics before = job.endpoints[0].statistics();
  job.sum();
  const Statistics after = job.endpoints[0].statistics();
  ASSERT_EQ(after.flows.size(), 1u);
  EXPECT_EQ(after.flows[0].peer, job.endpoints[1].address());
  EXPECT_GE(after.flows[0].sent - before.flows[0].sent, Bytes(ShardedJob::kCount * sizeof(float)));
  EXPECT_GE(after.received - before.received, Bytes(ShardedJob::kCount * sizeof(float)));
}

TEST(GroupShards, AnAbortFailsEveryRankAndFreesTheBuffers) {
  ShardedJob job({2, 2});
  ASSERT_TRUE(job.sum_until_dealt());
  const std::vector<Operation> operations = job.start_sum();
  job.groups[1]->abort("enough");
  for (const Operation& operation : operations) ASSERT_TRUE(operation.wait_for(std::chrono::minutes(1)));
  job.sums = {};
  EXPECT_THAT([&] { job.groups[0]->barrier().wait(); }, throws_error(ErrorCode::aborted, "enough"));
}

TEST(GroupShards, ARankMayLeaveAsSoonAsItsOwnCallIsDone) {
  ShardedJob job({2, 2});
  ASSERT_TRUE(job.sum_until_dealt());
  const std::vector<Operation> operations = job.start_sum();
  operations[1].wait();
  job.groups.pop_back();
  job.endpoints.pop_back();
  operations[0].wait();
  EXPECT_TRUE(job.sums[0] == job.sums[1]);
}

TEST(ShardLayout, SmallHostsSlowNicsAndFewPortsGetOneShard) {
  const auto shards = [](const EndpointOptions& options, int cores, std::optional<double> quota = {}) {
    return choose_shards(options, 0, HomeRole::deals, {cores, cores, quota}).shards;
  };
  EXPECT_EQ(shards({}, 5), 1);
  EXPECT_EQ(shards({}, 64, 4), 1);
  EXPECT_EQ(shards({.local_processes = 8}, 32), 1);
  EXPECT_EQ(shards({.lanes = 2}, 64), 1);
  EXPECT_EQ(shards({.settings = {.nic_rate = kRateOfOneShard}}, 64), 1);
  EXPECT_EQ(shards({.settings = {.ports = {7000, 7063}}}, 64), 1);
}

TEST(ShardLayout, DividesTheCores) {
  EXPECT_EQ(choose_shards({}, 0, HomeRole::carries_its_part, {9, 9}), (ShardLayout{3, 3, 3}));
  EXPECT_EQ(choose_shards({}, 0, HomeRole::deals, {9, 9}), (ShardLayout{4, 8, 3}));
  EXPECT_EQ(choose_shards({}, 0, HomeRole::deals, {64, 64}), (ShardLayout{5, 8, 4}));
  EXPECT_EQ(choose_shards({}, 3, HomeRole::deals, {2, 2}), (ShardLayout{4, 2, 1}));
  for (const int wanted : {-1, 64})
    EXPECT_THAT([&] { choose_shards({}, wanted, HomeRole::deals); },
                throws_error(ErrorCode::invalid_argument, "shards"));
}

}  // namespace
}  // namespace taketurns
