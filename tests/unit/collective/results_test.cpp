// Every collective gives the right answer, at sizes on both sides of each change of algorithm.
#include "base/random.h"
#include "collective/local_job.h"
#include "plan/small_floats.h"

namespace taketurns {
namespace {

constexpr std::array<size_t, 6> kCounts{0, 1, 1001, 8193, 70'001, 300'007};

class Results : public testing::TestWithParam<std::tuple<FlowTransport, std::tuple<int, int, int>>> {
 protected:
  /// Block `to` of rank `from`. The sizes vary, and some are zero.
  static Numbers uneven(int from, int to, size_t count) {
    return pattern(from * 31 + to, count * ((from + 2 * to + 1) % 3) / 2);
  }

  const std::tuple<int, int, int> shape = std::get<1>(GetParam());
  LocalJob job{std::get<0>(GetParam()), std::get<0>(shape), std::get<1>(shape), {}, std::get<2>(shape)};
  const int size = job.size;
};

TEST_P(Results, Barrier) {
  std::vector<Operation> early;
  for (int rank = 1; rank < size; ++rank) early.push_back(job.groups[rank]->barrier());
  for (const Operation& operation : early) EXPECT_FALSE(operation.wait_for(std::chrono::milliseconds(10)));
  job.groups[0]->barrier().wait();
  for (const Operation& operation : early) operation.wait();
}

TEST_P(Results, Broadcast) {
  for (const size_t count : kCounts) {
    const int root = static_cast<int>(count % size);
    std::vector<Numbers> data = job.patterns(count);
    job.run([&](Group& group, int rank) { return group.broadcast(bytes(data[rank]), root); });
    EXPECT_TRUE(data == std::vector(size, pattern(root, count))) << count;
  }
}

TEST_P(Results, AllReduce) {
  for (const size_t count : kCounts) {
    std::vector<Numbers> data = job.patterns(count);
    const Numbers sum = sum_of(data);
    job.run([&](Group& group, int rank) { return group.all_reduce(bytes(data[rank]), DataType::int32); });
    EXPECT_TRUE(data == std::vector(size, sum)) << count;
  }
}

TEST_P(Results, AverageHasTheSameBitsOnEveryRank) {
  Random random(1);
  for (const size_t count : kCounts) {
    std::vector data(size, std::vector<float>(count));
    std::vector<double> mean(count);
    for (std::vector<float>& list : data) {
      for (size_t index = 0; index < count; ++index)
        mean[index] += (list[index] = static_cast<float>(random.uniform())) / static_cast<double>(size);
    }
    job.run([&](Group& group, int rank) {
      return group.all_reduce(bytes(data[rank]), DataType::float32, Reduction::average);
    });
    EXPECT_TRUE(data == std::vector(size, data[0])) << count;
    for (size_t index = 0; index < count; ++index) ASSERT_NEAR(data[0][index], mean[index], 1e-6) << count;
  }
}

/// The ranks hold from half of `largest` up to all of it, so any sum overflows and any wrong weight shows.
template <class T>
void expect_averages_in_range(LocalJob& job, DataType type, double largest, double tolerance) {
  const auto part = [&](int rank) { return 1 - rank / (2.0 * job.size); };
  const auto check = [&](const T& got) {
    const double mean = (part(0) + part(job.size - 1)) / 2;
    if constexpr (std::is_class_v<T>)
      EXPECT_NEAR(got.widened() / largest, mean, tolerance) << to_string(type);
    else
      EXPECT_NEAR(got / largest, mean, tolerance) << to_string(type);
  };
  for (const size_t count : {1, 20'000}) {
    std::vector<std::vector<T>> data(job.size);
    const auto fresh = [&](int rank) {
      if constexpr (std::is_class_v<T>)
        data[rank].assign(count * job.size, T::nearest(largest * part(rank)));
      else
        data[rank].assign(count * job.size, largest * part(rank));
      return bytes(data[rank]);
    };
    job.run([&](Group& group, int rank) { return group.all_reduce(fresh(rank), type, Reduction::average); });
    for (int rank = 0; rank < job.size; ++rank) check(data[rank][rank * count]);
    job.run([&](Group& group, int rank) { return group.reduce(fresh(rank), type, Reduction::average, job.size / 2); });
    check(data[job.size / 2].back());
    job.run([&](Group& group, int rank) {
      const Output all = fresh(rank);
      return group.reduce_scatter(split_evenly(Input(all), job.size), split_evenly(all, job.size)[rank], type,
                                  Reduction::average);
    });
    for (int rank = 0; rank < job.size; ++rank) check(data[rank][rank * count]);
  }
}

TEST_P(Results, AveragesNeverOverflow) {
  expect_averages_in_range<collective::Float16>(job, DataType::float16, 65504, 1e-3);
  expect_averages_in_range<collective::Bfloat16>(job, DataType::bfloat16, 0x1.fep127, 8e-3);
  expect_averages_in_range<float>(job, DataType::float32, std::numeric_limits<float>::max(), 1e-6);
  expect_averages_in_range<double>(job, DataType::float64, std::numeric_limits<double>::max(), 1e-14);
}

TEST_P(Results, ReduceChangesOnlyTheRoot) {
  for (const size_t count : kCounts) {
    const int root = static_cast<int>(count % size);
    std::vector<Numbers> data = job.patterns(count);
    std::vector<Numbers> expected = data;
    expected[root] = sum_of(data);
    job.run(
        [&](Group& group, int rank) { return group.reduce(bytes(data[rank]), DataType::int32, Reduction::sum, root); });
    EXPECT_TRUE(data == expected) << count;
  }
}

TEST_P(Results, ReduceScatterInPlace) {
  for (const size_t count : kCounts) {
    std::vector data(size, std::vector<Numbers>(size));
    std::vector<Numbers> sums;
    for (int block = 0; block < size; ++block) {
      const std::vector<Numbers> parts = job.patterns(uneven(0, block, count).size());
      for (int rank = 0; rank < size; ++rank) data[rank][block] = parts[rank];
      sums.push_back(sum_of(parts));
    }
    auto expected = data;
    for (int rank = 0; rank < size; ++rank) expected[rank][rank] = sums[rank];
    job.run([&](Group& group, int rank) {
      return group.reduce_scatter(blocks<Input>(data[rank]), bytes(data[rank][rank]), DataType::int32);
    });
    EXPECT_TRUE(data == expected) << count;
  }
}

TEST_P(Results, AllGatherGatherAndScatter) {
  for (const size_t count : kCounts) {
    const int root = static_cast<int>(count % size);
    std::vector<Numbers> parts;
    std::vector<Numbers> blank(size);
    for (int rank = 0; rank < size; ++rank) blank[rank].resize(parts.emplace_back(uneven(rank, 0, count)).size());
    std::vector everywhere(size, blank);
    job.run(
        [&](Group& group, int rank) { return group.all_gather(bytes(parts[rank]), blocks<Output>(everywhere[rank])); });
    EXPECT_TRUE(everywhere == std::vector(size, parts)) << count;
    std::vector<Numbers> gathered = blank;
    job.run([&](Group& group, int rank) { return group.gather(bytes(parts[rank]), blocks<Output>(gathered), root); });
    EXPECT_TRUE(gathered == parts) << count;
    job.run([&](Group& group, int rank) { return group.scatter(blocks<Input>(parts), bytes(blank[rank]), root); });
    EXPECT_TRUE(blank == parts) << count;
  }
}

TEST_P(Results, AllToAll) {
  for (const size_t count : kCounts) {
    std::vector inputs(size, std::vector<Numbers>(size));
    auto outputs = inputs;
    auto expected = inputs;
    for (int from = 0; from < size; ++from) {
      for (int to = 0; to < size; ++to) {
        expected[to][from] = inputs[from][to] = uneven(from, to, count);
        outputs[to][from].resize(inputs[from][to].size());
      }
    }
    job.run([&](Group& group, int rank) {
      return group.all_to_all(blocks<Input>(inputs[rank]), blocks<Output>(outputs[rank]));
    });
    EXPECT_TRUE(outputs == expected) << count;
  }
}

using SegmentedRings = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(SegmentedRings);

TEST_P(SegmentedRings, GiveTheRightSumsWithinAHostAndAcrossHosts) {
  for (const auto& [hosts, count] : {std::pair(1, 1'000'003), std::pair(3, 12'400'001)}) {
    LocalJob job(GetParam(), 3, 2, {}, hosts);
    std::vector<Numbers> data = job.patterns(count);
    const Numbers sum = sum_of(data);
    const std::array<size_t, 4> edges{0, 7, sum.size() / 2, sum.size()};
    std::vector<Numbers> parts(3);
    job.run([&](Group& group, int rank) {
      std::vector<Input> inputs(3);
      for (int block = 0; block < 3; ++block)
        inputs[block] = bytes(data[rank]).first(4 * edges[block + 1]).subspan(4 * edges[block]);
      parts[rank].resize(edges[rank + 1] - edges[rank]);
      group.reduce_scatter(inputs, bytes(parts[rank]), DataType::int32);
      return group.all_reduce(bytes(data[rank]), DataType::int32);
    });
    EXPECT_TRUE(data == std::vector(3, sum)) << hosts;
    for (int rank = 0; rank < 3; ++rank)
      EXPECT_TRUE(std::equal(parts[rank].begin(), parts[rank].end(), &sum[edges[rank]])) << hosts;
  }
}

TEST_P(Results, QueuedCallsOnOneBufferRunInOrder) {
  std::vector<Numbers> data = job.patterns(200'000);
  const Numbers sum = sum_of(data);
  job.run([&](Group& group, int rank) {
    group.all_reduce(bytes(data[rank]), DataType::int32);
    group.all_reduce(bytes(data[rank]).last(4), DataType::int32, Reduction::max);
    return group.broadcast(bytes(data[rank]), size - 1);
  });
  EXPECT_TRUE(data == std::vector(size, sum));
}

INSTANTIATE_TEST_SUITE_P(TransportRanksLanesAndHosts, Results,
                         testing::Combine(testing::Values(FlowTransport::udp, FlowTransport::shared_memory),
                                          testing::Values(std::tuple(1, 1, 1), std::tuple(2, 3, 1), std::tuple(3, 2, 3),
                                                          std::tuple(4, 1, 1), std::tuple(5, 4, 2),
                                                          std::tuple(7, 1, 3))));

}  // namespace
}  // namespace taketurns
