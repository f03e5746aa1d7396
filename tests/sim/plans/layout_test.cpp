// What the plans compute and what they send, over random placements, sizes and paths.
#include <numeric>

#include "plan/small_floats.h"
#include "plans/checked_call.h"
#include "plans/paper_group.h"
#include "plans/random_shapes.h"

namespace taketurns::collective {
namespace {

using EveryCall = testing::TestWithParam<std::string>;
INSTANTIATE_TEST_SUITE_P(Plans, EveryCall, testing::ValuesIn(CheckedCall::kNames),
                         [](const auto& each) { return each.param; });

TEST_P(EveryCall, GivesTheRightAnswer) {
  for_placements(40, [](const std::vector<int>& placement, Random& random) {
    CheckedCall call(GetParam(), random_size(random), static_cast<int>(placement.size()), random);
    call.prepare();
    PaperGroup(placement, kPaths[random.below(kPaths.size())], std::bind_front(&CheckedCall::plan, &call)).run(random);
    EXPECT_TRUE(call.is_right());
  });
}

TEST_P(EveryCall, PutsLittleUrgentDataThroughAnyNic) {
  const std::vector<int> placement = even_placement(16, 8);
  for (size_t size = 512; size < 5'000'000; size *= 2) {
    CheckedCall call(GetParam(), size, static_cast<int>(placement.size()), Random(size));
    call.prepare();
    const PaperGroup group(placement, kUsualPath, std::bind_front(&CheckedCall::plan, &call));
    std::map<std::pair<int, bool>, size_t> urgent;
    for (size_t rank = 0; rank < placement.size(); ++rank) {
      for (const Step& step : group.plans[rank].eager) {
        if (step.peer >= 0 && placement[step.peer] != placement[rank])
          urgent[{placement[rank], step.is_inbound()}] += step.size;
      }
    }
    for (const auto& [way, bytes] : urgent) ASSERT_LE(bytes, 8 * kMaxEagerBytes) << size;
  }
}

/// Blocks of random sizes, some empty, that lie together on some ranks and apart on others.
struct UnevenBlocks {
  UnevenBlocks(const std::vector<size_t>& sizes, Random& random) {
    const size_t gap = random.below(2);
    memory.resize(std::reduce(sizes.begin(), sizes.end()) + gap * sizes.size());
    std::ranges::generate(memory, [state = random.next()]() mutable { return std::byte((state *= 0x9e3779b5) >> 56); });
    size_t offset = 0;
    for (const size_t size : sizes) offset += blocks.emplace_back(Output(memory).subspan(offset, size)).size() + gap;
  }

  std::vector<std::byte> memory;
  std::vector<Output> blocks;
};

TEST(Plans, ReduceScatterAndAllGatherTakeUnevenBlocksInPlace) {
  for_placements(40, [](const std::vector<int>& placement, Random& random) {
    const Location path = kPaths[random.below(kPaths.size())];
    const size_t mean = random_size(random) / placement.size();
    std::vector<size_t> sizes(placement.size());
    for (size_t& size : sizes) size = random.chance(0.2) ? 0 : random.below(1 + mean * (random.chance(0.1) ? 9 : 1));
    std::deque<UnevenBlocks> ranks;
    while (ranks.size() < placement.size()) ranks.emplace_back(sizes, random);
    std::vector<std::vector<std::byte>> sums;
    for (const size_t size : sizes) {
      std::vector<std::byte>& sum = sums.emplace_back(size);
      for (const UnevenBlocks& rank : ranks)
        std::ranges::transform(sum, rank.blocks[sums.size() - 1], sum.begin(), std::bit_xor());
    }
    PaperGroup(placement, path, [&](const Planner& planner, int rank) {
      const std::vector<Output>& blocks = ranks[rank].blocks;
      return planner.reduce_scatter({blocks.begin(), blocks.end()}, blocks[rank], DataType::uint8, Reduction::bit_xor);
    }).run(random);
    PaperGroup(placement, path, [&](const Planner& planner, int rank) {
      return planner.all_gather(ranks[rank].blocks[rank], ranks[rank].blocks);
    }).run(random);
    for (const UnevenBlocks& rank : ranks) ASSERT_TRUE(std::ranges::equal(rank.blocks, sums, std::ranges::equal));
  });
}

/// Runs all_reduce, reduce or reduce_scatter in place, and returns the whole result.
template <class T>
std::vector<T> reduced(std::vector<std::vector<T>> data, CallKind kind, DataType type, Reduction reduction,
                       const std::vector<int>& placement, Location path, Random& random) {
  const auto size = static_cast<int>(placement.size());
  const auto bytes = [&](int rank) { return std::as_writable_bytes(std::span(data[rank])); };
  const int root = size / 2;
  PaperGroup(placement, path, [&](const Planner& planner, int rank) {
    if (kind == CallKind::all_reduce) return planner.all_reduce(bytes(rank), type, reduction);
    if (kind == CallKind::reduce) return planner.reduce(bytes(rank), type, reduction, root);
    return planner.reduce_scatter(split_evenly(Input(bytes(rank)), size), split_evenly(bytes(rank), size)[rank], type,
                                  reduction);
  }).run(random.branch("turns", random.next()));
  for (int rank = 0; rank < size; ++rank) {
    EXPECT_TRUE(kind != CallKind::all_reduce || std::ranges::equal(bytes(rank), bytes(root))) << rank;
    if (kind == CallKind::reduce_scatter && rank != root)
      std::ranges::copy(split_evenly(bytes(rank), size)[rank], split_evenly(bytes(root), size)[rank].begin());
  }
  return data[root];
}

using EveryReduction = testing::TestWithParam<CallKind>;
INSTANTIATE_TEST_SUITE_P(Plans, EveryReduction,
                         testing::Values(CallKind::all_reduce, CallKind::reduce, CallKind::reduce_scatter));

TEST_P(EveryReduction, GivesTheSameBitsWhateverWasMeasured) {
  for_placements(20, [](const std::vector<int>& placement, Random& random) {
    const size_t count = (1 + random_size(random) / sizeof(float) / placement.size()) * placement.size();
    std::vector data(placement.size(), std::vector<float>(count));
    std::vector<double> exact(count);
    for (std::vector<float>& list : data) {
      for (size_t index = 0; index < count; ++index) exact[index] += list[index] = static_cast<float>(random.uniform());
    }
    const auto sum_on = [&](Location path) {
      return reduced(data, GetParam(), DataType::float32, Reduction::sum, placement, path, random);
    };
    const std::vector<float> sum = sum_on(kShortPath);
    EXPECT_TRUE(std::ranges::equal(sum, exact, [](double got, double right) { return std::abs(got - right) < 1e-4; }));
    EXPECT_TRUE(sum == sum_on(kFastPath) && sum == sum_on(kLongPath) && sum == sum_on(kSlowPath));
  });
}

// The ranks hold from half of the largest value up to all of it, so any sum overflows and any wrong weight shows.
TEST_P(EveryReduction, AveragesWithoutOverflow) {
  for_placements(20, [](const std::vector<int>& placement, Random& random) {
    const size_t count = (1 + random_size(random) / sizeof(double) / placement.size()) * placement.size();
    const Location path = kPaths[random.below(kPaths.size())];
    constexpr double kLargest = std::numeric_limits<double>::max();
    constexpr double kLargestHalf = 65504;
    std::vector<std::vector<double>> wide;
    std::vector<std::vector<Float16>> narrow;
    double mean = 0;
    while (wide.size() < placement.size()) {
      const double part = 1 - random.uniform() / 2;
      mean += part / static_cast<double>(placement.size());
      wide.emplace_back(count, kLargest * part);
      narrow.emplace_back(4 * count, Float16::nearest(static_cast<float>(kLargestHalf * part)));
    }
    EXPECT_TRUE(
        std::ranges::all_of(reduced(wide, GetParam(), DataType::float64, Reduction::average, placement, path, random),
                            [&](double got) { return std::abs(got / kLargest - mean) < 1e-14; }));
    EXPECT_TRUE(
        std::ranges::all_of(reduced(narrow, GetParam(), DataType::float16, Reduction::average, placement, path, random),
                            [&](Float16 got) { return std::abs(got.widened() / kLargestHalf - mean) < 3e-3; }));
  });
}

/// The most bytes that leave any run of `length` hosts that begins at a multiple of `stride`, over a ring's.
double outflow_over_ring(int hosts, int per_host, size_t size, int length, int stride,
                         const Location& path = kUsualPath) {
  const std::vector<int> placement = even_placement(hosts, per_host);
  const auto data = std::make_unique_for_overwrite<std::byte[]>(size);
  const PaperGroup group(placement, path, [&](const Planner& planner, int) {
    return planner.all_reduce({data.get(), size}, DataType::float32, Reduction::sum);
  });
  size_t most = 0;
  for (int first = 0; first + length <= hosts; first += stride) {
    size_t bytes = 0;
    for (int rank = first * per_host; rank < (first + length) * per_host; ++rank) {
      group.plans[rank].for_each_step([&](const Step& step) {
        const bool leaves = placement[step.peer] < first || placement[step.peer] >= first + length;
        if (step.kind == Step::Kind::send && leaves) bytes += step.size;
      });
    }
    most = std::max(most, bytes);
  }
  return static_cast<double>(most) / (2.0 * static_cast<double>(size) * (hosts - 1) / hosts);
}

TEST(Plans, SendAboutAsMuchThroughEachNicAsARing) {
  for (const int hosts : {2, 7, 17, 31, 64}) {
    for (const size_t size : {300'000, 4'000'000, 9'000'000, 60'000'000})
      EXPECT_LT(outflow_over_ring(hosts, 2, size, 1, 1), hosts == 64 ? 1.01 : 1.15) << hosts << " hosts, " << size;
  }
}

TEST(Plans, SpreadADirectExchangeInUnequalRowsEvenly) {
  for (int hosts = 17; hosts < 120; hosts += 2) {
    for (const size_t size : {8'000'000, 23'000'000}) {
      const Location long_path{.round_trip_us = 4000, .megabits_per_second = 400'000};
      EXPECT_LT(outflow_over_ring(hosts, 1, size, 1, 1, long_path), 1.1) << hosts << " hosts, " << size;
    }
  }
}

TEST(Plans, SpreadAnAllGatherInUnequalRowsEvenly) {
  constexpr size_t kBlock = 100'000;
  double worst = 0;
  for (int hosts = 17; hosts < 120; ++hosts) {
    std::vector<std::byte> data(hosts * kBlock);
    const std::vector<Output> blocks = split_evenly(Output(data), hosts);
    const PaperGroup group(even_placement(hosts, 1), {.round_trip_us = 4000, .megabits_per_second = 400'000},
                           [&](const Planner& planner, int rank) { return planner.all_gather(blocks[rank], blocks); });
    for (const Plan& plan : group.plans) {
      size_t bytes = 0;
      plan.for_each_step([&](const Step& step) { bytes += step.kind == Step::Kind::send ? step.size : 0; });
      worst = std::max(worst, static_cast<double>(bytes) / static_cast<double>(kBlock * (hosts - 1)));
    }
  }
  EXPECT_LE(worst, 1.1);
}

TEST(Plans, SendNoMoreOutOfARackThanARingIfTheyAreLarge) {
  for (const int rack : {2, 5, 8}) {
    EXPECT_LT(outflow_over_ring(16, 4, 8'000'000, rack, 1), 1.001) << rack;
    EXPECT_LT(outflow_over_ring(61, 2, 25'000'000, rack, 1), 1.001) << rack;
  }
}

TEST(Plans, OfSeveralRingsCostMoreOnlyInARackThatTwoShare) {
  EXPECT_LT(outflow_over_ring(128, 1, 25'000'000, 8, 8), 1.1);
  EXPECT_LT(outflow_over_ring(128, 1, 25'000'000, 8, 1), 2.1);
}

TEST(Plans, BroadcastEntersEachHostOnce) {
  for_placements(40, [](const std::vector<int>& placement, Random& random) {
    std::vector<std::byte> data(random_size(random));
    const auto root = static_cast<int>(random.below(placement.size()));
    const PaperGroup group(placement, kPaths[random.below(kPaths.size())],
                           [&](const Planner& planner, int) { return planner.broadcast(data, root); });
    std::map<int, size_t> entered;
    for (size_t rank = 0; rank < placement.size(); ++rank) {
      size_t& bytes = entered[placement[rank]];
      group.plans[rank].for_each_step([&](const Step& step) {
        bytes += step.is_inbound() && placement[step.peer] != placement[rank] ? step.size : 0;
      });
    }
    for (const auto& [host, bytes] : entered) EXPECT_EQ(bytes, host == placement[root] ? 0 : data.size());
  });
}

}  // namespace
}  // namespace taketurns::collective
