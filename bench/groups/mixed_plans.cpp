// Plays pairs of jobs with different plans across one uplink in virtual time, and checks every answer. It prints the
// share that each plan takes beside a plain ring under Policy::fair, and how much two jobs slow each other down.
#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include "plans/training_job.h"

namespace taketurns::collective {
namespace {

const std::map<std::string, JobShape> kShapes{
    {"ring", {.size = 8'000'000}},
    {"4-ranks-a-host", {.hosts_per_rack = 2, .ranks_per_host = 4, .size = 5'300'000}},
    {"8-ranks-a-host", {.ranks_per_host = 8, .size = 8'000'000}},
    {"small-buckets", {.hosts_per_rack = 2, .size = 660'000, .calls = 8}},
    {"grid", {.hosts_per_rack = 9, .size = 2'000'000, .calls = 2}},
    {"all-to-all", {.call = "all_to_all", .hosts_per_rack = 2, .size = 8'000'000}},
    {"deep-all-to-all", {.call = "all_to_all", .ranks_per_host = 4, .size = 4'000'000}},
    {"wide-all-to-all", {.call = "all_to_all", .hosts_per_rack = 4, .ranks_per_host = 2, .size = 2'000'000}},
    {"broadcast", {.call = "broadcast", .hosts_per_rack = 6, .size = 4'000'000}},
};

struct Options {
  ClusterOptions cluster;
  std::vector<std::string> shapes;
  size_t iterations = 24;
};

struct Alone {
  Duration burst;
  double uplink_bytes;
};

Alone play_alone(const Options& options, const JobShape& shape) {
  constexpr int kBursts = 5;
  Cluster cluster(options.cluster);
  TrainingJob job(cluster, shape);
  job.start(50ms, kBursts);
  job.await(kBursts);
  return {job.mean_burst(2, kBursts), static_cast<double>(cluster.uplink_bytes()) / kBursts};
}

/// Of the uplink, beside a ring that never pauses.
double share_of(const Options& options, const JobShape& shape, const Alone& alone) {
  constexpr int kBursts = 4;
  ClusterOptions fair = options.cluster;
  fair.policy = Policy::fair;
  Cluster cluster(fair);
  TrainingJob job(cluster, shape);
  TrainingJob ring(cluster, {.size = 60'000'000});
  ring.start(0s, 1000);
  job.start(0s, kBursts);
  job.await(kBursts);
  return alone.uplink_bytes / to_seconds(job.mean_burst(1, kBursts)) / fair.uplink_rate.bytes_per_second();
}

/// The two start almost together, and have the same period when alone. Only the second half of the iterations counts.
std::string slowdowns(const Options& options, Policy policy, const std::array<JobShape, 2>& shapes,
                      const std::array<Duration, 2>& alone) {
  ClusterOptions shared = options.cluster;
  shared.policy = policy;
  Cluster cluster(shared);
  std::array jobs{TrainingJob(cluster, shapes[0]), TrainingJob(cluster, shapes[1])};
  const Duration period = (alone[0] + alone[1]) * 5 / 4;
  for (size_t index = 0; index < 2; ++index) {
    jobs[index].start(period - alone[index], INT_MAX);
    cluster.pass(period / 50);
  }
  std::string text;
  for (size_t index = 0; index < 2; ++index) {
    jobs[index].await(options.iterations);
    const Duration lost = jobs[index].mean_burst(options.iterations / 2, options.iterations) - alone[index];
    text += fmt::format(" {:5.2f}", 1 + to_seconds(lost) / to_seconds(period));
  }
  return text;
}

void play(const Options& options) {
  const JobShape& ring = kShapes.at("ring");
  const Duration ring_alone = play_alone(options, ring).burst;
  fmt::print("{:16} {:>8} {:>5} {:>18} {:>18} {:>18}\n", "job", "alone ms", "share", "fair: it, ring",
             "turns: it, ring", "turns: it, it");
  for (const auto& [name, shape] : kShapes) {
    if (!options.shapes.empty() && std::ranges::count(options.shapes, name) == 0) continue;
    const Alone alone = play_alone(options, shape);
    fmt::print("{:16} {:8.2f} {:5.2f} {:>18} {:>18} {:>18}\n", name, 1e3 * to_seconds(alone.burst),
               share_of(options, shape, alone),
               slowdowns(options, Policy::fair, {shape, ring}, {alone.burst, ring_alone}),
               slowdowns(options, Policy::taketurns, {shape, ring}, {alone.burst, ring_alone}),
               slowdowns(options, Policy::taketurns, {shape, shape}, {alone.burst, alone.burst}));
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace taketurns::collective

int main(int argc, char** argv) try {
  using namespace taketurns;
  collective::Options options;
  double gbits = 2.5;
  double round_trip = 0.1;
  double buffer = 10;
  CLI::App app("Plays pairs of jobs with different plans across one uplink in virtual time.");
  app.add_option("--jobs", options.shapes, "By default, all")->check(CLI::IsMember(collective::kShapes));
  app.add_option("--gbits", gbits, "The rate of every link")->check(CLI::PositiveNumber);
  app.add_option("--round-trip", round_trip, "In ms")->check(CLI::PositiveNumber);
  app.add_option("--buffer", buffer, "In ms")->check(CLI::PositiveNumber);
  app.add_option("--iterations", options.iterations)->check(CLI::PositiveNumber);
  app.add_flag("!--unstated", options.cluster.states_rate, "The NICs state no rate");
  app.add_option("--seed", options.cluster.seed);
  CLI11_PARSE(app, argc, argv);
  options.cluster.nic_rate = options.cluster.uplink_rate = Rate::bits_per_second(gbits * 1e9);
  options.cluster.round_trip = from_seconds(round_trip / 1e3);
  options.cluster.buffer = from_seconds(buffer / 1e3);
  collective::play(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "mixed_plans: {}\n", error.what());
  return 1;
}
