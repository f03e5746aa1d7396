// One job of two processes behind a plugin's table. They compute, and then exchange slices both ways at once, checking
// every byte. For each iteration it prints the milliseconds of computing and of the burst.
//
// With --slice-cost, one thread instead drives both ends of a connection, and it prints the nanoseconds for each slice.
#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include <random>

#include "nccl/rank.h"
#include "taketurns/units.h"

namespace taketurns::nccl {
namespace {

using Clock = std::chrono::steady_clock;

struct Job {
  std::string plugin;
  CommunicatorConfig config;
  size_t slices = 100;
  size_t slice = 32 << 10;
  size_t channels = 1;
  int iterations = 60;
  double compute_ms = 200;
  unsigned seed = std::random_device()();
};

void run_rank(const Job& job, const Bootstrap& other, bool prints) {
  const Net net(job.plugin.c_str(), 11, job.config);
  Channels channels;
  for (size_t i = 0; i < job.channels; ++i) connect_both_ways(net, other, channels, {.slot_size = job.slice});
  const std::vector<Channel::Slice> burst(job.slices, {job.slice});
  std::mt19937 random(job.seed);
  for (int i = 0; i < job.iterations; ++i) {
    const double compute_ms = job.compute_ms * std::normal_distribution(1.0, 0.01)(random);
    const Clock::time_point computed = Clock::now() + from_seconds(compute_ms / 1e3);
    std::this_thread::sleep_until(computed);
    carry(channels, burst);
    if (prints) fmt::print("{:.3f} {:.3f}\n", compute_ms, 1e3 * to_seconds(Clock::now() - computed));
  }
}

void time_slices(const Job& job) {
  const Net net(job.plugin.c_str(), 11, job.config);
  HandleBytes handle;
  void* const listener = net.listen(handle);
  const auto [sender, receiver] = connect_and_accept(net, handle, listener);
  const Channel::Options options{.slot_size = job.slice};
  Channels channels;
  channels.emplace_back(net, Channel::End::receiver, receiver, job.seed, options);
  channels.emplace_back(net, Channel::End::sender, sender, job.seed, options);
  const std::vector<Channel::Slice> burst(job.slices, {job.slice});
  Duration busy{};
  for (int i = 0; i < job.iterations; ++i) {
    // A sleep would add the time that the core takes to wake up.
    const Clock::time_point computed = Clock::now() + from_seconds(job.compute_ms / 1e3);
    for (Channel& channel : channels) channel.queue(burst);
    Clock::time_point began = Clock::now();
    while (began < computed) began = Clock::now();
    while (progress(channels)) continue;
    busy += Clock::now() - began;
  }
  fmt::print("{:.1f}\n", 1e9 * to_seconds(busy) / job.iterations / static_cast<double>(job.slices));
}

}  // namespace
}  // namespace taketurns::nccl

int main(int argc, char** argv) try {
  using namespace taketurns::nccl;
  Job job;
  CLI::App app("Times a job behind an NCCL plugin's table. run.py beside its source sets up the link.");
  app.add_option("plugin", job.plugin, "The plugin's file")->required();
  app.add_option("--traffic-class", job.config.traffic_class, "The communicator's");
  app.add_option("--slices", job.slices, "In a burst, on each connection")->check(CLI::PositiveNumber);
  app.add_option("--slice", job.slice, "The size of a request")->check(CLI::PositiveNumber);
  app.add_option("--channels", job.channels, "Connections each way")->check(CLI::PositiveNumber);
  app.add_option("--iterations", job.iterations)->check(CLI::PositiveNumber);
  app.add_option("--compute-ms", job.compute_ms, "It varies by 1%");
  const CLI::Option* const slice_cost = app.add_flag("--slice-cost");
  CLI11_PARSE(app, argc, argv);

  if (*slice_cost) {
    time_slices(job);
    return 0;
  }
  OtherRank other([&](const Bootstrap& bootstrap) { run_rank(job, bootstrap, false); });
  run_rank(job, other.bootstrap(), true);
  return other.join() == 0 ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
