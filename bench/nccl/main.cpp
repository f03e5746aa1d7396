// One job of two ranks behind a plugin's table. In each iteration they compute, and exchange bytes both ways at once.
// It prints the mean and median iteration in milliseconds, over the last two thirds.
#include <CLI/CLI.hpp>
#include <fcntl.h>
#include <fmt/format.h>

#include <numeric>
#include <random>

#include "nccl/rank.h"
#include "taketurns/units.h"

namespace taketurns::nccl {
namespace {

using Clock = std::chrono::steady_clock;

struct Job {
  std::string plugin;
  size_t bytes = 100'000'000;
  size_t slice = 1 << 20;
  size_t channels = 2;
  size_t buckets = 1;
  int iterations = 30;
  double compute_ms = 0;
  std::vector<std::string> namespaces;
  unsigned seed = std::random_device()();
};

void poll_until(Channels& channels, Clock::time_point until) {
  while (Clock::now() < until && progress(channels)) std::this_thread::yield();
  std::this_thread::sleep_until(until);
}

std::vector<double> run_rank(const Job& job, int rank, const Bootstrap& other) {
  if (!job.namespaces.empty()) {
    const Descriptor space(checked(open(("/run/netns/" + job.namespaces[rank]).c_str(), O_RDONLY), "open"));
    checked(setns(space.get(), CLONE_NEWNET), "setns");
  }
  const Net net(job.plugin.c_str());
  Channels channels;
  for (size_t i = 0; i < job.channels; ++i)
    connect_both_ways(net, other, channels, {.slot_size = job.slice, .checked_bytes = 64});
  std::vector<Channel::Slice> bucket;
  for (size_t left = job.bytes / job.channels / job.buckets; left > 0; left -= bucket.back().size)
    bucket.push_back({std::min(left, job.slice)});

  std::mt19937 random(job.seed);
  std::vector<double> times;
  for (int i = 0; i < job.iterations; ++i) {
    const Clock::time_point began = Clock::now();
    const double compute = job.compute_ms / 1e3 * std::uniform_real_distribution(0.97, 1.03)(random);
    // Buckets become ready at even steps through the last two thirds of the computing.
    for (size_t ready = 1; ready <= job.buckets; ++ready) {
      poll_until(channels, began + from_seconds(compute * (1 + 2.0 * ready / job.buckets) / 3));
      for (Channel& channel : channels) channel.queue(bucket);
    }
    carry(channels);
    if (i >= job.iterations / 3) times.push_back(1e3 * to_seconds(Clock::now() - began));
  }
  return times;
}

}  // namespace
}  // namespace taketurns::nccl

int main(int argc, char** argv) {
  using namespace taketurns::nccl;
  Job job;
  CLI::App app("Times a job of two ranks behind an NCCL plugin's table. Set NCCL_SOCKET_IFNAME.");
  app.add_option("plugin", job.plugin, "The plugin's file")->required();
  app.add_option("--bytes", job.bytes, "Each way, in each iteration");
  app.add_option("--slice", job.slice, "Each channel has four of these in flight")->check(CLI::PositiveNumber);
  app.add_option("--channels", job.channels)->check(CLI::PositiveNumber);
  app.add_option("--buckets", job.buckets)->check(CLI::PositiveNumber);
  app.add_option("--iterations", job.iterations)->check(CLI::PositiveNumber);
  app.add_option("--compute-ms", job.compute_ms, "It varies by 3%");
  app.add_option("--namespaces", job.namespaces, "The two ranks' network namespaces")->expected(2);
  bool log = false;
  app.add_flag("--log", log, "Print the first rank's log");
  CLI11_PARSE(app, argc, argv);

  OtherRank other([&](const Bootstrap& first) { run_rank(job, 1, first); });
  std::vector<double> times = run_rank(job, 0, other.bootstrap());
  if (log) fmt::print(stderr, "{}", Net::log());
  std::ranges::sort(times);
  fmt::print("{:.4f} {:.4f}\n", std::reduce(times.begin(), times.end()) / times.size(), times[times.size() / 2]);
  return other.join() == 0 ? 0 : 1;
}
