// Plays equal wide jobs of real groups in virtual time. Each layer of jobs is dealt over all hosts at random, so the
// jobs meet on every host's link. Prints their slowdown.
#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include <fstream>
#include <numeric>

#include "plans/cluster.h"

namespace taketurns::collective {
namespace {

struct Options {
  ClusterOptions cluster;
  int hosts = 16;
  int width = 8;
  int layers = 3;
  double burst = 0.12;
  double load = 0.85;
  double stolen = 0;
  size_t iterations = 24;
  bool pairs = false;
  bool prints_calls = false;

  double period() const { return burst * std::max(layers, 3) / load; }
};

/// Each rank computes and communicates by turns. The sums are not looked at.
class WideJob {
 public:
  WideJob(Cluster& cluster, const Options& options, const std::vector<int>& placement, Random random)
      : cluster_(cluster), options_(options), ranks_(cluster.add_job(placement)), random_(random) {
    const double part = options.pairs ? 1 : options.width / (2.0 * (options.width - 1));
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
  const Options& options_;
  Cluster::Job ranks_;
  Random random_;
  std::vector<std::vector<uint32_t>> data_;
};

void play(const Options& options) {
  Cluster cluster(options.cluster);
  Random random(options.cluster.seed);
  std::vector<int> order(options.hosts);
  for (int& host : order) {
    const double stolen = options.stolen * to_seconds(random.exponential(1s));
    host = cluster.add_machine(0, std::min(stolen, 0.5));
  }
  std::deque<WideJob> jobs;
  for (int layer = 0; layer < options.layers; ++layer) {
    // With pairs, the first half of the hosts send and the others receive.
    const size_t half = options.pairs ? order.size() / 2 : order.size();
    for (size_t index = 0; index < order.size(); ++index)
      std::swap(order[index], order[index - random.below(index % half + 1)]);
    const int count = options.hosts / options.width;
    for (int job = 0; job < count; ++job) {
      std::vector<int> placement;
      for (int rank = 0; rank < options.width; ++rank) placement.push_back(order[job + rank * count]);
      jobs.emplace_back(cluster, options, placement, random.branch("job", jobs.size()));
    }
  }
  for (WideJob& job : jobs) job.start();
  while (std::ranges::any_of(jobs, [&](const WideJob& job) { return job.calls.size() < options.iterations; }))
    cluster.pass(10ms);

  const auto slowdown = [&](size_t first) {
    double sum = 0;
    for (const WideJob& job : jobs) sum += std::reduce(job.calls.data() + first, job.calls.data() + options.iterations);
    return 1 +
           (sum / static_cast<double>(jobs.size() * (options.iterations - first)) - options.burst) / options.period();
  };
  double longest = 0;
  for (const WideJob& job : jobs) {
    longest = std::max(longest, std::ranges::max(job.calls));
    if (!options.prints_calls) continue;
    for (const double call : job.calls) fmt::print(" {:.2f}", call / options.burst);
    fmt::print("\n");
  }
  fmt::print("seed {}: longest call {:.2f} second half {:.3f} all {:.3f} lost {:.4f}\n", options.cluster.seed,
             longest / options.burst, slowdown(options.iterations / 2), slowdown(0),
             static_cast<double>(cluster.packets_dropped()) / static_cast<double>(cluster.packets_sent()));
  std::fflush(stdout);
}

ReplayedNoise read_trace(const std::string& path) {
  std::ifstream file(path);
  ReplayedNoise noise{.stretches = {1, 3, 1, 0.5}};
  int64_t microseconds = 0;
  file >> microseconds;
  noise.trace.step = std::chrono::microseconds(microseconds);
  while (file >> microseconds) noise.trace.delays.emplace_back(std::chrono::microseconds(microseconds));
  return noise;
}

}  // namespace
}  // namespace taketurns::collective

int main(int argc, char** argv) try {
  using namespace taketurns;
  collective::Options options;
  collective::ClusterOptions& cluster = options.cluster;
  double mbit = 200;
  double round_trip = 1.5;
  double buffer = 30;
  std::string trace;
  bool is_fair = false;
  uint64_t seeds = 1;
  CLI::App app("Plays equal wide jobs of real groups, which meet on every host's link, in virtual time.");
  app.add_option("--hosts", options.hosts)->check(CLI::Range(2, 1024));
  app.add_option("--width", options.width, "The hosts of one job")->check(CLI::Range(2, 1024));
  app.add_option("--layers", options.layers, "The jobs on each host")->check(CLI::PositiveNumber);
  app.add_flag("--pairs", options.pairs, "Half of the ranks send to the others, and all then meet at a barrier");
  app.add_option("--burst", options.burst, "A call's time on a link, in seconds")->check(CLI::PositiveNumber);
  app.add_option("--iterations", options.iterations)->check(CLI::Range(2, 10'000));
  app.add_option("--mbit", mbit, "The rate of every link, which no NIC states")->check(CLI::PositiveNumber);
  app.add_option("--round-trip", round_trip, "In ms")->check(CLI::PositiveNumber);
  app.add_option("--buffer", buffer, "In ms")->check(CLI::PositiveNumber);
  app.add_option("--trace", trace, "One of bench/noisy_path/traces, to replay")->check(CLI::ExistingFile);
  app.add_option("--stolen", options.stolen, "The mean part of the time for which a process has no core")
      ->check(CLI::Range(0.0, 0.9));
  app.add_flag("--fair", is_fair, "Play Policy::fair");
  app.add_flag("--calls", options.prints_calls, "Print each call's time over its limit");
  app.add_option("--seed", cluster.seed, "The first");
  app.add_option("--seeds", seeds);
  CLI11_PARSE(app, argc, argv);
  if (options.hosts % options.width != 0 || (options.pairs && options.width % 2 != 0))
    throw std::runtime_error("--width must divide --hosts, and be even with --pairs");
  cluster.nic_rate = Rate::bits_per_second(mbit * 1e6);
  cluster.states_rate = false;
  cluster.round_trip = from_seconds(round_trip / 1e3);
  cluster.buffer = from_seconds(buffer / 1e3);
  cluster.policy = is_fair ? Policy::fair : Policy::taketurns;
  ReplayedNoise noise;
  if (!trace.empty()) {
    noise = collective::read_trace(trace);
    cluster.replayed = &noise;
    cluster.timer_lateness = std::chrono::microseconds(30);
  }
  for (const uint64_t end = cluster.seed + seeds; cluster.seed < end; ++cluster.seed) collective::play(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "wide_jobs: {}\n", error.what());
  return 1;
}
