// A stream of small messages shares a link as large ones do.
#include <gmock/gmock.h>

#include "collective/local_job.h"
#include "plans/cluster.h"

namespace taketurns::collective {
namespace {

constexpr int kWorkers = 20;
constexpr ClusterOptions kSlowLink{.nic_rate = Rate::bits_per_second(100e6), .buffer = 20ms, .mtu = Bytes(1500)};

/// Starts a send and its receive, and calls `on_done` once the receive has ended.
void pass_message(Cluster& cluster, const Cluster::Job& job, int from, Input data, Output place,
                  const std::function<void()>& on_done) {
  const auto attention = [] { return Attention(); };
  job[from]->host.run([&] { job[from]->communicator.send(data, 0, 0, {}, {60s, [](const auto&, int) {}, attention}); });
  job[0]->host.run([&] {
    const auto finish = [&cluster, on_done](const auto&, int) { cluster.after(0s, on_done); };
    job[0]->communicator.receive(place, from, 0, {}, {60s, finish, attention});
  });
}

/// In each round, every worker sends so many messages to rank 0. Returns a neighbour's slowest burst, in equal shares.
double slowest_burst_beside(size_t size, int in_round, Duration buffer, uint64_t seed) {
  ClusterOptions options = kSlowLink;
  options.buffer = buffer;
  options.seed = seed;
  Cluster cluster(options);
  std::vector<int> machines(kWorkers + 1);
  for (int& machine : machines) machine = cluster.add_machine();
  const Cluster::Job many = cluster.add_job(machines);
  const Cluster::Job pair = cluster.add_job({machines[0], cluster.add_machine()});
  for (const Cluster::Job& job : {many, pair}) cluster.time_barrier(job);
  std::vector<std::byte> message(size);
  std::vector<std::byte> place(size);
  int left = 0;
  std::function<void()> next_round = [&] {
    if (--left > 0) return;
    for (left = 0; left < kWorkers * in_round; ++left)
      pass_message(cluster, many, 1 + left % kWorkers, message, place, next_round);
  };
  std::vector<std::byte> burst(1'000'000);
  std::vector<std::byte> received(burst.size());
  const auto time_burst = [&] {
    cluster.pass(300ms);
    return cluster.time_call(
        pair, [&](const Planner& planner, int rank) { return planner.broadcast(rank == 1 ? burst : received, 1); });
  };
  Duration alone{};
  for (int step = 0; step < 4; ++step) alone = time_burst();
  next_round();
  Duration slowest{};
  for (int step = 0; step < 4; ++step) slowest = std::max(slowest, time_burst());
  return to_seconds(slowest) / to_seconds(alone) / (kWorkers + 1);
}

TEST(SmallMessages, OfManyRanksLeaveANeighbourItsShare) {
  for (const Duration buffer : {20ms, 100ms}) {
    for (const auto& [size, in_round] : {std::pair{32768, 16}, {32768, 1}, {4096, 64}, {1024, 32}}) {
      for (uint64_t seed = 1; seed <= 3; ++seed)
        EXPECT_LT(slowest_burst_beside(size, in_round, buffer, seed), 1.5) << size << " " << to_string(buffer);
    }
  }
}

TEST(SmallMessages, ThatAreHeldBackDoNotWaitBehindALargeOne) {
  Cluster cluster(kSlowLink);
  const Cluster::Job job = cluster.add_job({cluster.add_machine(), cluster.add_machine()});
  cluster.time_barrier(job);
  std::deque<std::vector<std::byte>> buffers;
  std::vector<size_t> ended;
  for (const size_t size : {20'000'000, 20'000, 20'000, 8}) {
    const Input data = buffers.emplace_back(size);
    pass_message(cluster, job, 1, data, buffers.emplace_back(size), [&, size] { ended.push_back(size); });
  }
  cluster.pass(200ms);
  EXPECT_THAT(ended, testing::ElementsAre(20'000, 20'000, 8));
  cluster.pass(5s);
}

TEST(SmallMessages, EndInOrderThoughSomeWaitForTheirReceives) {
  Cluster cluster(kSlowLink);
  const Cluster::Job job = cluster.add_job({cluster.add_machine(), cluster.add_machine()});
  cluster.time_barrier(job);
  Random random(1);
  std::vector<Numbers> sent(300);
  std::vector<Numbers> received(sent.size());
  size_t ended = 0;
  for (size_t index = 0; index < sent.size(); ++index) {
    sent[index] = pattern(static_cast<int>(index), random.below(random.chance(0.5) ? 8192 : 4));
    received[index].resize(sent[index].size());
    pass_message(cluster, job, 1, bytes(sent[index]), bytes(received[index]),
                 [&, index] { EXPECT_EQ(index, ended++); });
    cluster.pass(random.up_to(random.chance(0.2) ? 20ms : 100us));
  }
  cluster.pass(5s);
  EXPECT_EQ(ended, sent.size());
  EXPECT_TRUE(sent == received);
}

}  // namespace
}  // namespace taketurns::collective
