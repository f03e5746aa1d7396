// Equal wide jobs of real groups, which compute and communicate by turns on a simulated cluster.
#pragma once

#include <numeric>

#include "plans/cluster.h"

namespace taketurns::collective {

struct WideOptions {
  ClusterOptions cluster;
  int hosts = 16;
  int width = 8;
  int layers = 3;
  double burst = 0.12;
  double load = 0.85;
  double stolen = 0;
  size_t iterations = 24;
  bool pairs = false;
  bool has_racks = false;  // Pairs then have hosts of their own, and meet on the uplink of the senders' rack.

  double period() const { return burst * std::max(layers, 3) / load; }
};

/// Each rank computes and communicates by turns. The sums are not looked at.
class WideJob {
 public:
  WideJob(Cluster& cluster, const WideOptions& options, const std::vector<int>& placement, Random random)
      : cluster_(cluster), options_(options), ranks_(cluster.add_job(placement)), random_(random) {
    const double part = options.has_racks ? 2.0 / options.width
                        : options.pairs   ? 1
                                          : options.width / (2.0 * (options.width - 1));
    const auto words = static_cast<size_t>(options.burst * options.cluster.nic_rate.bytes_per_second() * part / 4);
    data_.assign(ranks_.size(), std::vector<uint32_t>(words));
    cluster.time_barrier(ranks_);
  }

  void start() {
    const Duration delay = random_.up_to(from_seconds(options_.burst / 2));
    for (int rank = 0; rank < std::ssize(ranks_); ++rank) cluster_.after(delay, [=, this] { call(rank, 0); });
  }

  std::vector<double> calls;  // Rank 0's, in seconds.

 private:
  void call(int rank, uint64_t step) {
    Cluster::Rank& own = *ranks_[rank];
    const Output data = std::as_writable_bytes(std::span(data_[rank]));
    const auto compute = [=, this, began = cluster_.now()] {
      if (rank == 0) calls.push_back(to_seconds(cluster_.now() - began));
      const Duration usual = from_seconds(options_.period() - options_.burst);
      cluster_.after(usual * 99 / 100 + random_.branch("step", step).up_to(usual / 50),
                     [=, this] { call(rank, step + 1); });
    };
    if (!options_.pairs)
      return cluster_.submit(own, own.planner.all_reduce(data, DataType::uint32, Reduction::sum), compute);
    const auto meet = [=, this, &own] { cluster_.submit(own, own.planner.barrier(), compute); };
    const Completion sent{60s, [=, this](const std::optional<Error>&, int) { cluster_.after(0s, meet); }};
    const int half = options_.width / 2;
    own.host.run([&] {
      rank < half ? own.communicator.send(data, rank + half, 0, {}, sent)
                  : own.communicator.receive(data, rank - half, 0, {}, sent);
    });
  }

  Cluster& cluster_;
  const WideOptions& options_;
  Cluster::Job ranks_;
  Random random_;
  std::vector<std::vector<uint32_t>> data_;
};

struct WideOutcome {
  std::vector<std::vector<double>> calls;  // By job, in seconds.
  double slowdown = 0;
  double settled_slowdown = 0;  // Of the second half.
  double loss = 0;
};

/// Each layer of jobs is dealt over all hosts at random. With pairs, the first half of the hosts send.
inline WideOutcome play_wide_jobs(const WideOptions& options) {
  Cluster cluster(options.cluster);
  Random random(options.cluster.seed);
  std::vector<int> order(options.hosts);
  const size_t half = options.pairs ? order.size() / 2 : order.size();
  std::deque<WideJob> jobs;
  for (int layer = 0; layer < options.layers; ++layer) {
    for (size_t index = 0; index < order.size() && (layer == 0 || options.has_racks); ++index) {
      const double stolen = options.stolen * to_seconds(random.exponential(1s));
      order[index] = cluster.add_machine(options.has_racks ? index / half : 0, std::min(stolen, 0.5));
    }
    for (size_t index = 0; index < order.size(); ++index)
      std::swap(order[index], order[index - random.below(index % half + 1)]);
    const int count = options.hosts / options.width;
    for (int job = 0; job < count; ++job) {
      std::vector<int> placement(options.width);
      for (int rank = 0; rank < options.width; ++rank) placement[rank] = order[job + rank * count];
      jobs.emplace_back(cluster, options, placement, random.branch("job", jobs.size()));
    }
  }
  for (WideJob& job : jobs) job.start();
  while (std::ranges::any_of(jobs, [&](const WideJob& job) { return job.calls.size() < options.iterations; }))
    cluster.pass(10ms);

  const auto slowdown = [&](size_t first) {
    double sum = 0;
    for (const WideJob& job : jobs) sum += std::reduce(job.calls.data() + first, job.calls.data() + options.iterations);
    const double call = sum / static_cast<double>(jobs.size() * (options.iterations - first));
    return 1 + (call - options.burst) / options.period();
  };
  WideOutcome outcome{
      .slowdown = slowdown(0),
      .settled_slowdown = slowdown(options.iterations / 2),
      .loss = static_cast<double>(cluster.packets_dropped()) / static_cast<double>(cluster.packets_sent())};
  for (const WideJob& job : jobs) outcome.calls.push_back(job.calls);
  return outcome;
}

}  // namespace taketurns::collective
