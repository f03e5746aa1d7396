// Which collectives may pass each other.
#include <gmock/gmock.h>

#include "base/random.h"
#include "collective/local_job.h"

namespace taketurns::collective {
namespace {

/// A call on part of a rank's memory, which all ranks make alike but for where that part lies.
struct RandomCall {
  enum Kind : uint8_t { all_reduce, broadcast, all_gather, kinds };

  Operation start(Group& group, Numbers& memory) const {
    const int rank = group.rank();
    const auto part = [&](size_t start, size_t length) {
      return std::as_writable_bytes(std::span(memory).subspan(start, length));
    };
    const Output data = part(starts[rank], count);
    if (kind == all_reduce) return group.all_reduce(data, DataType::int32, Reduction::bit_xor);
    if (kind == broadcast) return group.broadcast(data, root);
    return group.all_gather(data, split_evenly(part(starts[rank] + count, count * group.size()), group.size()));
  }

  void apply_to(std::vector<Numbers>& memories) const {
    Numbers result(kind == all_gather ? 0 : count);
    for (int rank = 0; rank < std::ssize(memories); ++rank) {
      const auto own = std::span(memories[rank]).subspan(starts[rank], count);
      if (kind == all_reduce) std::ranges::transform(result, own, result.begin(), std::bit_xor());
      if (kind == broadcast && rank == root) std::ranges::copy(own, result.begin());
      if (kind == all_gather) result.insert(result.end(), own.begin(), own.end());
    }
    for (size_t rank = 0; rank < memories.size(); ++rank)
      std::ranges::copy(result, &memories[rank][starts[rank] + (kind == all_gather ? count : 0)]);
  }

  Kind kind;
  size_t count;
  int root;
  std::vector<size_t> starts;
};

using Order = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(Order);

TEST_P(Order, QueuedCallsOnOverlappingMemoryTakeEffectOneAfterAnother) {
  constexpr size_t kMemory = 3'000'000;
  constexpr std::array<size_t, 5> kCounts{1, 700, 9000, 100'000, 400'000};
  for (uint64_t seed = 0; seed < 6; ++seed) {
    Random random(seed);
    const auto below = [&](size_t limit) { return static_cast<size_t>(random.uniform() * static_cast<double>(limit)); };
    LocalJob job(GetParam(), 2 + static_cast<int>(seed % 3), 2, {}, 1 + static_cast<int>(seed % 2));
    std::vector<Numbers> memories = job.patterns(kMemory);
    std::vector<Numbers> expected = memories;
    std::vector<Operation> operations;
    for (int index = 0; index < 60; ++index) {
      RandomCall call{static_cast<RandomCall::Kind>(below(RandomCall::kinds)), kCounts[below(kCounts.size())],
                      static_cast<int>(below(job.size))};
      for (int rank = 0; rank < job.size; ++rank) call.starts.push_back(below(kMemory - call.count * (job.size + 1)));
      call.apply_to(expected);
      for (int rank = 0; rank < job.size; ++rank) operations.push_back(call.start(*job.groups[rank], memories[rank]));
    }
    job.run([](Group& group, int) { return group.barrier(); });
    for (const Operation& operation : operations) ASSERT_TRUE(operation.done() && !operation.error()) << seed;
    EXPECT_TRUE(memories == expected) << seed;
  }
}

TEST_P(Order, ThousandsOfSmallCallsEndInTheOrderInWhichTheyWereMade) {
  LocalJob job(GetParam(), 3);
  std::vector<Numbers> data = job.patterns(3000);
  const Numbers sum = sum_of(data);
  std::vector<size_t> ended;
  job.run([&](Group& group, int rank) {
    for (size_t index = 0; index < sum.size(); ++index) {
      const Operation operation = group.all_reduce(bytes(data[rank]).subspan(4 * index, 4), DataType::int32);
      if (rank == 0) operation.on_done([&, index] { ended.push_back(index); });
    }
    return group.barrier();
  });
  EXPECT_TRUE(data == std::vector(job.size, sum));
  EXPECT_EQ(ended.size(), sum.size());
  EXPECT_TRUE(std::ranges::is_sorted(ended));
}

}  // namespace
}  // namespace taketurns::collective
