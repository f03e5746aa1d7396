// Plays equal wide jobs of real groups in virtual time. Each layer of jobs is dealt over all hosts at random, so the
// jobs meet on every host's link. Prints their slowdown.
#include "plans/wide_jobs.h"

#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include <fstream>

namespace taketurns::collective {
namespace {

void play(const WideOptions& options, bool prints_calls) {
  const WideOutcome outcome = play_wide_jobs(options);
  double longest = 0;
  for (const std::vector<double>& calls : outcome.calls) {
    longest = std::max(longest, std::ranges::max(calls));
    if (!prints_calls) continue;
    for (const double call : calls) fmt::print(" {:.2f}", call / options.burst);
    fmt::print("\n");
  }
  fmt::print("seed {}: longest call {:.2f} second half {:.3f} all {:.3f} lost {:.4f}\n", options.cluster.seed,
             longest / options.burst, outcome.settled_slowdown, outcome.slowdown, outcome.loss);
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
  collective::WideOptions options;
  collective::ClusterOptions& cluster = options.cluster;
  double mbit = 200;
  double round_trip = 1.5;
  double buffer = 30;
  std::string trace;
  bool is_fair = false;
  bool prints_calls = false;
  uint64_t seeds = 1;
  CLI::App app("Plays equal wide jobs of real groups, which meet on every host's link, in virtual time.");
  app.add_option("--hosts", options.hosts)->check(CLI::Range(2, 1024));
  app.add_option("--width", options.width, "The hosts of one job")->check(CLI::Range(2, 1024));
  app.add_option("--layers", options.layers, "The jobs on each host")->check(CLI::PositiveNumber);
  CLI::Option* pairs =
      app.add_flag("--pairs", options.pairs, "Half of the ranks send to the others, and all then meet at a barrier");
  app.add_flag("--racks", options.has_racks, "Jobs have their own hosts, and meet on one uplink")->needs(pairs);
  app.add_option("--burst", options.burst, "A call's time on a link, in seconds")->check(CLI::PositiveNumber);
  app.add_option("--iterations", options.iterations)->check(CLI::Range(2, 10'000));
  app.add_option("--mbit", mbit, "The rate of every link, which no NIC states")->check(CLI::PositiveNumber);
  app.add_option("--round-trip", round_trip, "In ms")->check(CLI::PositiveNumber);
  app.add_option("--buffer", buffer, "In ms")->check(CLI::PositiveNumber);
  app.add_option("--trace", trace, "One of bench/noisy_path/traces, to replay")->check(CLI::ExistingFile);
  app.add_option("--stolen", options.stolen, "The mean part of the time for which a process has no core")
      ->check(CLI::Range(0.0, 0.9));
  app.add_flag("--fair", is_fair, "Play Policy::fair");
  app.add_flag("--calls", prints_calls, "Print each call's time over its limit");
  app.add_option("--seed", cluster.seed, "The first");
  app.add_option("--seeds", seeds);
  CLI11_PARSE(app, argc, argv);
  if (options.hosts % options.width != 0 || (options.pairs && options.width % 2 != 0))
    throw std::runtime_error("--width must divide --hosts, and be even with --pairs");
  cluster.nic_rate = cluster.uplink_rate = Rate::bits_per_second(mbit * 1e6);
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
  for (const uint64_t end = cluster.seed + seeds; cluster.seed < end; ++cluster.seed)
    collective::play(options, prints_calls);
} catch (const std::exception& error) {
  fmt::print(stderr, "wide_jobs: {}\n", error.what());
  return 1;
}
