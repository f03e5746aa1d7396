// The plans on whole simulated endpoints: their answers, their memory, and what they do to a fabric and to other jobs.
#include <fmt/format.h>
#include <malloc.h>

#include "plans/random_shapes.h"
#include "plans/training_job.h"
#include "promises/seeds.h"
#include "support/known_fault.h"

namespace taketurns::collective {
namespace {

Cluster::Job place(Cluster& cluster, const std::vector<int>& placement) {
  for (int machine = 0; machine <= std::ranges::max(placement); ++machine) cluster.add_machine();
  return cluster.add_job(placement);
}

Duration time_checked(Cluster& cluster, const Cluster::Job& job, CheckedCall& call) {
  call.prepare();
  const Duration time = cluster.time_call(job, std::bind_front(&CheckedCall::plan, &call));
  EXPECT_TRUE(call.is_right());
  return time;
}

// The calls are made before the group has joined, and overlap.
TEST(Cluster, GivesRightAnswersToLateRanksOnLossyPaths) {
  for_seeds(16, [](Random& random) {
    const std::vector<int> placement = random_placement(random);
    std::deque<CheckedCall> calls;
    Cluster cluster({.nic_rate = Rate::bits_per_second(static_cast<double>(log_uniform(random, 1e9, 200e9))),
                     .states_rate = random.chance(0.7),
                     .round_trip = Duration(log_uniform(random, 1e4, 1e7)),
                     .loss = random.chance(0.5) ? 0.01 : 0,
                     .seed = random.next()});
    const Cluster::Job job = place(cluster, placement);
    while (calls.size() < 5) {
      calls.emplace_back(CheckedCall::kNames[random.below(CheckedCall::kNames.size())], random_size(random) / 2,
                         static_cast<int>(job.size()), random);
      calls.back().prepare();
    }
    size_t left = calls.size() * job.size();
    for (int rank = 0; rank < std::ssize(job); ++rank) {
      cluster.after(random.up_to(random.chance(0.2) ? 100ms : 0ms), [&, rank] {
        for (CheckedCall& call : calls)
          cluster.submit(*job[rank], call.plan(job[rank]->planner, rank), [&] { --left; });
      });
    }
    while (left > 0) cluster.pass(1ms);
    EXPECT_TRUE(std::ranges::all_of(calls, &CheckedCall::is_right));
  });
}

/// Every rank makes all the broadcasts at once, as ZeRO's optimizer does. Returns the time until the last has ended.
Duration time_broadcasts(Cluster& cluster, const Cluster::Job& job, const std::vector<int>& roots, size_t size) {
  std::map<std::pair<int, size_t>, std::vector<std::byte>> buffers;
  const Time began = cluster.now();
  size_t left = job.size() * roots.size();
  for (int rank = 0; rank < std::ssize(job); ++rank) {
    for (size_t call = 0; call < roots.size(); ++call) {
      std::vector<std::byte>& data = buffers[{rank, call}];
      data.assign(size, std::byte(rank == roots[call] ? 1 + call : 0));
      cluster.submit(*job[rank], job[rank]->planner.broadcast(data, roots[call]), [&] { --left; });
    }
  }
  while (left > 0) cluster.pass(100us);
  for (const auto& [key, data] : buffers) EXPECT_EQ(std::ranges::count(data, std::byte(1 + key.second)), size);
  return cluster.now() - began;
}

TEST(Cluster, BroadcastsWithDifferentRootsRunAtOnce) {
  for (const int per_host : {1, 2}) {
    Cluster cluster({.nic_rate = Rate::bits_per_second(1e9)});
    const Cluster::Job job = place(cluster, even_placement(2, per_host));
    const std::vector<int> roots{0, 0, 0, 0, per_host, per_host, per_host, per_host};
    time_broadcasts(cluster, job, roots, 2'000'000);
    EXPECT_LT(time_broadcasts(cluster, job, roots, 2'000'000), 64ms * 1.25);  // One way takes 64 ms.
  }
}

// A loss holds a stream up for several round trips, in which this path carries more than the usual windows hold.
TEST(Cluster, ASumFillsALongLossyPath) {
  Cluster cluster({.nic_rate = Rate::bits_per_second(2e9), .round_trip = 80ms, .buffer = 20ms, .loss = 0.001});
  const Cluster::Job job = place(cluster, even_placement(2, 1));
  std::array data{std::vector<std::byte>(200'000'000), std::vector<std::byte>(200'000'000)};
  const auto time_sum = [&] {
    int left = 2;
    for (const int rank : {0, 1})
      cluster.submit(*job[rank], job[rank]->planner.all_reduce(data[rank], DataType::int32, Reduction::sum),
                     [&] { --left; });
    Duration time{};
    for (; left > 0; time += 1ms) cluster.pass(1ms);
    return time;
  };
  time_sum();
  time_sum();
  EXPECT_LT(time_sum(), 800ms + 8 * 80ms);  // Its bytes take 800 ms.
}

// Its streams' Offers have been turned away, and their next retry may be milliseconds off.
TEST(Cluster, ALateRanksFirstCallWaitsForNoRetry) {
  for (Duration lateness = 20ms; lateness < 30ms; lateness += 2ms) {
    Cluster cluster({});
    const Cluster::Job job = place(cluster, even_placement(2, 1));
    cluster.time_barrier(job);
    std::array data{std::vector<std::byte>(100'000), std::vector<std::byte>(100'000)};
    int left = 2;
    for (const int rank : {0, 1}) {
      cluster.submit(*job[rank], job[rank]->planner.broadcast(data[rank], 0), [&] { --left; });
      cluster.pass(rank == 0 ? lateness : 2ms);
    }
    EXPECT_EQ(left, 0);
  }
}

// Each peer gets the signature with the first block, the second block, the token, and one reply for them all.
TEST(Cluster, AShortCallSendsFourDatagramsToEachPeer) {
  Cluster cluster({.mtu = Bytes(16'000)});
  const Cluster::Job job = place(cluster, even_placement(4, 1));
  CheckedCall call("all_reduce", 52'000, 4, Random(1));
  for (int repeat = 0; repeat < 64; ++repeat) time_checked(cluster, job, call);
  const uint64_t before = cluster.packets_sent();
  constexpr int kCalls = 50;
  for (int repeat = 0; repeat < kCalls; ++repeat) time_checked(cluster, job, call);
  EXPECT_LT(static_cast<double>(cluster.packets_sent() - before) / kCalls / (4 * 3), 4.6);
}

// A reply that nothing hurries waits for a millisecond.
TEST(Cluster, NoShortCallWaitsForADelayedReplyWhicheverRankIsLate) {
  for (const int hosts : {2, 4, 7}) {
    Cluster cluster({.round_trip = 20us});
    const Cluster::Job job = place(cluster, even_placement(hosts, 1));
    for (const std::string& name : CheckedCall::kNames) {
      CheckedCall call(name, 40'000 * hosts, hosts, Random(1));
      for (int repeat = 0; repeat < 8; ++repeat) time_checked(cluster, job, call);
      for (int late = 0; late < hosts; ++late) {
        call.prepare();
        int left = hosts;
        for (int turn = 1; turn <= hosts; ++turn) {
          if (turn == hosts) cluster.pass(150us);
          const int rank = (late + turn) % hosts;
          cluster.submit(*job[rank], call.plan(job[rank]->planner, rank), [&] { --left; });
        }
        cluster.pass(700us);
        ASSERT_EQ(left, 0) << name << " on " << hosts << " hosts, with rank " << late << " late";
        EXPECT_TRUE(call.is_right());
      }
    }
  }
}

TEST(Cluster, ACallDoesNotWaitForTheLastOnesAcknowledgements) {
  Cluster cluster({.nic_rate = Rate::bits_per_second(1e9), .round_trip = 20ms});
  const Cluster::Job job = place(cluster, even_placement(2, 1));
  const std::vector<int> roots(20, 0);
  for (int repeat = 0; repeat < 2; ++repeat) time_broadcasts(cluster, job, roots, 100'000);
  EXPECT_LT(time_broadcasts(cluster, job, roots, 100'000), 6 * 20ms);
}

TEST(Cluster, AnAllReduceOnALongPathTakesFewerCrossingsThanARing) {
  constexpr int kHosts = 6;
  Cluster cluster({.round_trip = 20ms});
  const Cluster::Job job = place(cluster, even_placement(kHosts, 1));
  CheckedCall call("all_reduce", 5'000'000, kHosts, Random(1));
  time_checked(cluster, job, call);  // It takes the ring, and measures the rate.
  time_checked(cluster, job, call);  // It opens the other flows.
  EXPECT_LT(time_checked(cluster, job, call), (kHosts - 1) * 20ms / 2);
}

TEST(Cluster, ARingOnALongPathFillsANicOfUnknownRate) {
  constexpr Rate kRate = Rate::bits_per_second(1e9);
  Cluster cluster({.nic_rate = kRate, .states_rate = false, .round_trip = 8ms});
  const Cluster::Job job = place(cluster, even_placement(4, 1));
  CheckedCall call("all_reduce", 32'000'000, 4, Random(1));
  for (int repeat = 0; repeat < 2; ++repeat) {
    time_checked(cluster, job, call);
    cluster.pass(20ms);
  }
  EXPECT_LT(to_seconds(time_checked(cluster, job, call)) / to_seconds(Bytes(48'000'000) / kRate), 1.3);
}

// With one message for each hop, every host would idle for the delay of each.
TEST(Cluster, ARingOnASlowPathPassesOnWhatItHasSoFar) {
  constexpr Rate kRate = Rate::bits_per_second(2e8);
  Cluster cluster({.nic_rate = kRate, .round_trip = 4ms, .buffer = 50ms});
  const Cluster::Job job = place(cluster, even_placement(16, 1));
  CheckedCall call("all_reduce", 1'920'000, 16, Random(1));
  for (int repeat = 0; repeat < 2; ++repeat) {
    time_checked(cluster, job, call);
    cluster.pass(20ms);
  }
  EXPECT_LT(to_seconds(time_checked(cluster, job, call)) / to_seconds(Bytes(30 * 120'000) / kRate), 1.25);
}

TEST(Cluster, FlowsSideBySideDoNotFloodANicWhoseRateIsOverstated) {
  Cluster cluster(
      {.nic_rate = Rate::bits_per_second(0.4e9), .overstatement = 25, .round_trip = 3ms, .mtu = Bytes(1500)});
  const Cluster::Job job = place(cluster, even_placement(8, 1));
  CheckedCall call("all_to_all", 4'000'000, 8, Random(1));
  time_checked(cluster, job, call);
  const uint64_t sent = cluster.packets_sent();
  const uint64_t dropped = cluster.packets_dropped();
  for (int repeat = 0; repeat < 2; ++repeat) time_checked(cluster, job, call);
  EXPECT_LT(cluster.packets_dropped() - dropped, (cluster.packets_sent() - sent) / 20);
}

TEST(Cluster, AnAllToAllDoesNotOverflowShallowBuffers) {
  Cluster cluster({.buffer = 500us});
  const Cluster::Job job = place(cluster, even_placement(6, 8));
  CheckedCall call("all_to_all", 1'500'000, static_cast<int>(job.size()), Random(1));
  for (int repeat = 0; repeat < 2; ++repeat) time_checked(cluster, job, call);
  EXPECT_LT(cluster.packets_dropped(), cluster.packets_sent() / 1000);
}

// Its flows are too short to measure a rate. They meet the queue of their first packets, and all slow down.
TEST(Cluster, AnAllToAllOfSmallBlocksDoesNotStallAfterAPause) {
  for (const uint64_t seed : {1, 2, 3}) {
    Cluster cluster({.seed = seed});
    const Cluster::Job job = place(cluster, even_placement(4, 8));
    CheckedCall call("all_to_all", 2'000'000, static_cast<int>(job.size()), Random(seed));
    const Duration first = time_checked(cluster, job, call);
    cluster.pass(20ms);
    EXPECT_LT(time_checked(cluster, job, call), first * 3) << seed;
  }
}

using EveryShape = testing::TestWithParam<JobShape>;
INSTANTIATE_TEST_SUITE_P(
    Cluster, EveryShape,
    testing::Values(JobShape{.ranks_per_host = 3, .size = 2'500'000},
                    JobShape{.call = "all_gather", .hosts_per_rack = 2, .ranks_per_host = 2, .size = 3'300'000},
                    JobShape{.call = "all_to_all", .hosts_per_rack = 2, .size = 2'500'000},
                    JobShape{.call = "all_to_all", .ranks_per_host = 4, .size = 1'600'000}));

constexpr ClusterOptions kOneUplink{
    .nic_rate = Rate::bits_per_second(1e9), .mtu = Bytes(4000), .uplink_rate = Rate::bits_per_second(1e9)};

// With equal shares, two jobs' bursts would go on overlapping, and take almost twice as long as alone.
constexpr double kStretchInTurns = 1.25;

/// How many times longer than alone the bursts of the slower of two such jobs take, once they have settled.
double stretch_beside_its_like(const JobShape& shape, uint64_t seed) {
  ClusterOptions options = kOneUplink;
  options.seed = seed;
  Cluster cluster(options);
  std::array jobs{TrainingJob(cluster, shape), TrainingJob(cluster, shape)};
  jobs[0].start(40ms, 4);
  jobs[0].await(4);
  const Duration alone = std::exchange(jobs[0].bursts, {}).back();
  cluster.pass(50ms);
  for (TrainingJob& job : jobs) {
    job.start(2 * alone, 24);
    cluster.pass(alone / 20);
  }
  for (TrainingJob& job : jobs) job.await(24);
  return to_seconds(std::max(jobs[0].mean_burst(16, 24), jobs[1].mean_burst(16, 24))) / to_seconds(alone);
}

TEST_P(EveryShape, TakesTurnsWithItsLike) {
  constexpr int kSeeds = 5;
  double sum = 0;
  for (const uint64_t seed : seeds(kSeeds)) sum += stretch_beside_its_like(GetParam(), seed);
  EXPECT_LT(sum / kSeeds, kStretchInTurns);
}

TEST(Cluster, OpenBugJobsOfManySmallCallsKeepOverlapping) {
  const double stretch = stretch_beside_its_like({.hosts_per_rack = 2, .size = 100'000, .calls = 12}, 1);
  EXPECT_LT(stretch, 1.5);
  expect_known_fault(stretch >= kStretchInTurns, fmt::format("bursts take {:.2f} times as long as alone", stretch),
                     Shows::by_chance);
}

// Its 16 flows carry as much as the ring's one, so with equal shares the two end together.
TEST(Cluster, ManyFlowsFromAHostTakeTheShareOfOne) {
  ClusterOptions options = kOneUplink;
  options.policy = Policy::fair;
  Cluster cluster(options);
  TrainingJob ring(cluster, {.size = 16'000'000});
  TrainingJob exchange(cluster, {.call = "all_to_all", .ranks_per_host = 4, .size = 8'000'000});
  ring.start(0s, 3);
  exchange.start(0s, 3);
  ring.await(2);
  exchange.await(2);
  EXPECT_NEAR(to_seconds(exchange.mean_burst(0, 2)) / to_seconds(ring.mean_burst(0, 2)), 1, 0.3);
}

// Each of a rack's four hosts sends across the uplink, and together they carry as much as the ring's one flow.
TEST(Cluster, ManyHostsInARackTakeTheShareOfOne) {
  ClusterOptions options = kOneUplink;
  options.policy = Policy::fair;
  Cluster cluster(options);
  TrainingJob ring(cluster, {.size = 16'000'000});
  TrainingJob exchange(cluster, {.call = "all_to_all", .hosts_per_rack = 4, .size = 8'000'000});
  ring.start(0s, 3);
  exchange.start(0s, 3);
  ring.await(2);
  exchange.await(2);
  EXPECT_NEAR(to_seconds(exchange.mean_burst(0, 2)) / to_seconds(ring.mean_burst(0, 2)), 1, 0.3);
}

// Rank 1 is sent its host's data far faster than the root takes the sums.
TEST(Cluster, PartialResultsWaitInBoundedMemory) {
  const auto heap = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  Cluster cluster({});
  const Cluster::Job job = place(cluster, {0, 1, 1, 1});
  cluster.time_barrier(job);
  constexpr size_t kCount = 3 * BulkRunner::kMaxScratchAhead / sizeof(uint64_t);
  std::vector<uint64_t> sums(kCount, 1);
  std::vector<uint64_t> terms(kCount, 2);
  const size_t before = heap();
  size_t left = job.size();
  for (Cluster::Rank* rank : job) {
    const Output data = std::as_writable_bytes(std::span(rank == job[0] ? sums : terms));
    cluster.after(rank == job[0] ? 50ms : 0ms, [&, rank, data] {
      cluster.submit(*rank, rank->planner.reduce(data, DataType::uint64, Reduction::sum, 0), [&] { --left; });
    });
  }
  cluster.pass(49ms);
  EXPECT_LT(heap(), before + BulkRunner::kMaxScratchAhead * 9 / 4);  // Two ranks make partial results.
  while (left > 0) cluster.pass(1ms);
  EXPECT_EQ(std::ranges::count(sums, 7), kCount);
}

}  // namespace
}  // namespace taketurns::collective
