// Plans that follow a measured rate: all ranks choose alike, and no result depends on the choice.
#include <gmock/gmock.h>

#include "collective/simulated_job.h"
#include "plans/cluster.h"
#include "plans/paper_group.h"
#include "plans/random_shapes.h"

namespace taketurns::collective {
namespace {

/// How many ranks the busiest one sends large data to.
size_t most_flows(int hosts, size_t size, const Location& path, uint32_t measured_megabits) {
  std::vector<std::byte> data(size);
  const std::vector<Location> locations = locations_of(even_placement(hosts, 1), path);
  const std::vector<Address> members(hosts);
  size_t most = 0;
  for (int rank = 0; rank < hosts; ++rank) {
    Plan plan = Planner(rank, members).all_reduce(data, DataType::float32, Reduction::sum);
    plan.megabits = measured_megabits;
    Layout({rank, locations, members}, Settings().queue_budget).add_steps(plan);
    std::set<int> peers;
    plan.for_each_step(
        [&](const Step& step) { step.kind == Step::Kind::send ? void(peers.insert(step.peer)) : void(); });
    most = std::max(most, peers.size());
  }
  return most;
}

TEST(Rates, ALargeCallTakesTheRingUntilAMeasurementSaysOtherwise) {
  for (const uint32_t stated : {0, 10'000, 400'000}) {
    const Location path{.round_trip_us = 2000, .megabits_per_second = stated};
    EXPECT_EQ(most_flows(16, 8'000'000, path, 0), 1) << stated;
    EXPECT_EQ(most_flows(16, 8'000'000, path, 700), 1) << stated;
    EXPECT_EQ(most_flows(16, 8'000'000, path, 9000), 15) << stated;
    EXPECT_EQ(most_flows(6, 1'800'000, path, 0), 1) << stated;
    EXPECT_EQ(most_flows(16, 2'000'000, path, 200), 1) << stated;
    EXPECT_EQ(most_flows(16, 1'000'000, path, 0), 15) << stated;
    EXPECT_EQ(most_flows(16, 1'000'000, path, 200), 1) << stated;
  }
}

TEST(Rates, LeaveOutTheTimeInWhichChunksOnlyTravel) {
  const auto rate_with_gaps = [](Duration gap, size_t chunk, Duration sending) {
    SendTimer timer;
    timer.restart(1);
    for (int hop = 0; hop < 10; ++hop)
      timer.on_acknowledged(chunk, Time(hop * gap), Time(hop * gap + sending + 10ms), 10ms);
    return timer.megabits();
  };
  EXPECT_NEAR(rate_with_gaps(1ms, 125'000, 1ms), 1000, 1);
  EXPECT_NEAR(rate_with_gaps(6ms, 125'000, 1ms), 1000, 1);
  EXPECT_GT(rate_with_gaps(1ms, 5000, 100us), 400'000);  // That may all have been the hosts' time.
}

TEST(Rates, OfABarrierThatWasExcusedFromATokenAreNotAgreed) {
  const BarrierPattern pattern = BarrierPattern::for_join(0, 2);
  for (const bool has_heard : {false, true}) {
    ClosingBarrier barrier(pattern);
    barrier.state_rate(5);
    if (has_heard) barrier.take(1, {.megabits = 7});
    barrier.excuse_all();
    EXPECT_EQ(barrier.known().megabits, has_heard ? 7 : RateBook::kNotAgreed);
  }
}

/// Each rank makes the same sums of floats, and returns what it holds afterwards. Some ranks start them all at once,
/// and the others each from the last one's callback.
std::vector<std::vector<float>> sums_on(const ClusterOptions& options, const std::vector<int>& placement,
                                        const std::vector<size_t>& counts, Random& random) {
  Cluster cluster(options);
  for (int machine = 0; machine <= std::ranges::max(placement); ++machine) cluster.add_machine();
  const Cluster::Job job = cluster.add_job(placement);
  std::vector data(job.size(), std::vector<float>(std::reduce(counts.begin(), counts.end())));
  size_t left = job.size() * counts.size();
  std::function<void(int, size_t, bool)> call = [&](int rank, size_t index, bool is_chained) {
    const size_t first = std::reduce(counts.begin(), counts.begin() + static_cast<ptrdiff_t>(index));
    const Output part = std::as_writable_bytes(std::span(data[rank]).subspan(first, counts[index]));
    const bool has_next = index + 1 < counts.size();
    cluster.submit(*job[rank], job[rank]->planner.all_reduce(part, DataType::float32, Reduction::sum),
                   [=, &left, &call] {
                     --left;
                     if (has_next && is_chained) call(rank, index + 1, true);
                   });
    if (has_next && !is_chained) call(rank, index + 1, false);
  };
  for (int rank = 0; rank < std::ssize(job); ++rank) {
    std::ranges::generate(data[rank], [values = Random(rank)]() mutable { return values.uniform(); });
    cluster.after(random.up_to(20ms), [&call, rank, is_chained = random.chance(0.4)] { call(rank, 0, is_chained); });
  }
  while (left > 0) cluster.pass(1ms);
  return data;
}

// A rank that planned for another rate than its peers would fail the group.
TEST(Rates, AreAgreedAndChangeNoBitWhateverIsInFlightOrLost) {
  for_seeds(6, [](Random& random) {
    const std::vector<int> placement = even_placement(3 + random.below(5), 1 + random.below(2));
    const std::array sizes{log_uniform(random, 10e3, 60e3), log_uniform(random, 60e3, 400e3)};
    std::vector<size_t> counts(20);
    std::ranges::generate(counts, [&] { return sizes[random.below(2)]; });
    const auto slow = sums_on({.nic_rate = Rate::bits_per_second(0.3e9), .overstatement = 30, .loss = 0.01}, placement,
                              counts, random);
    const auto fast = sums_on({.states_rate = false, .round_trip = 4ms, .loss = 0.01}, placement, counts, random);
    EXPECT_TRUE(slow == fast);
    EXPECT_EQ(std::ranges::count(slow, slow[0]), placement.size());
  });
}

TEST(Rates, ThatDifferFailTheCallOnEveryRankAndWriteNothing) {
  constexpr size_t kCount = 300'000;
  for (const int odd : {0, 4}) {
    SimulatedJob job(6);
    for (int rank = 0; rank < job.size(); ++rank) {
      job.data[rank] = pattern(rank, kCount);
      job.call(rank, [&](const Planner& planner) {
        Plan plan = planner.all_reduce(bytes(job.data[rank]), DataType::int32, Reduction::sum);
        plan.megabits = rank == odd ? 1 : 1000;
        return plan;
      });
    }
    job.pass(1s);
    for (int rank = 0; rank < job.size(); ++rank) {
      EXPECT_THAT(job.error_of(rank), HasSubstr("chose different algorithms")) << rank;
      EXPECT_TRUE(job.data[rank] == pattern(rank, kCount)) << rank;
    }
  }
}

}  // namespace
}  // namespace taketurns::collective
