// Plays one large group in virtual time, checks every answer, and prints each call's time over its limit. The limit is
// one one-way delay, plus the time of the bytes that the busiest NIC must carry.
#include <CLI/CLI.hpp>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "plans/checked_call.h"
#include "plans/cluster.h"

namespace taketurns::collective {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

struct Options {
  ClusterOptions cluster;
  int ranks = 64;
  std::vector<int> per_host{8};
  int per_rack = 0;
  bool shuffles = false;
  bool measures_idling = false;
  int repeats = 3;
  Duration pause = 20ms;
  std::vector<std::string> calls{"all_reduce"};
  std::vector<double> sizes{4e3, 4e6};
};

std::vector<int> place_ranks(Cluster& cluster, const Options& options) {
  std::vector<int> placement;
  for (size_t host = 0; std::ssize(placement) < options.ranks; ++host) {
    const int machine = cluster.add_machine(options.per_rack > 0 ? host / options.per_rack : 0);
    placement.insert(placement.end(), options.per_host[host % options.per_host.size()], machine);
  }
  placement.resize(options.ranks);
  Random random = Random(options.cluster.seed).branch("placement");
  for (size_t rank = 1; options.shuffles && rank < placement.size(); ++rank)
    std::swap(placement[rank], placement[random.below(rank + 1)]);
  return placement;
}

void report_idling(Cluster& cluster, const Options& options) {
  if (!options.measures_idling) return;
  constexpr Duration kTime = 4s;
  cluster.pass(1s);
  const uint64_t before = cluster.packets_sent();
  cluster.pass(kTime);
  fmt::print("an idle rank sends {:.0f} packets a second\n",
             static_cast<double>(cluster.packets_sent() - before) / to_seconds(kTime) / options.ranks);
}

void report_call(Cluster& cluster, const Cluster::Job& job, CheckedCall& call, double least_bytes,
                 const Options& options) {
  const auto mtu = static_cast<double>(options.cluster.mtu.count());
  const double on_wire = least_bytes * mtu / (mtu - kIpUdpHeaderSize - kDataOverhead);
  const Milliseconds limit =
      options.cluster.round_trip / 2 + from_seconds(on_wire / options.cluster.nic_rate.bytes_per_second());
  const auto run = [&] {
    call.prepare();
    const Duration time = cluster.time_call(job, std::bind_front(&CheckedCall::plan, &call));
    if (!call.is_right()) throw std::runtime_error("the answer is wrong");
    cluster.pass(options.pause);
    return time / limit;
  };
  const double first = run();  // It may have to open sessions.
  const uint64_t sent = cluster.packets_sent();
  const uint64_t dropped = cluster.packets_dropped();
  const uint64_t uplink = cluster.uplink_bytes();
  std::vector<double> ratios(options.repeats);
  std::ranges::generate(ratios, run);
  std::ranges::sort(ratios);
  const double median = std::midpoint(ratios[(ratios.size() - 1) / 2], ratios[ratios.size() / 2]);
  fmt::print("{:9.3f} {:9.3f} {:7.2f} {:7.2f} {:7.2f} {:7.2f}% {:7.2f}\n", limit.count(), median * limit.count(),
             median, ratios.back(), first,
             100.0 * static_cast<double>(cluster.packets_dropped() - dropped) /
                 static_cast<double>(cluster.packets_sent() - sent + 1),
             static_cast<double>(cluster.uplink_bytes() - uplink) / options.repeats / std::max(on_wire, 1.0));
}

[[noreturn]] void play(const Options& options) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Cluster cluster(options.cluster);
  const std::vector<int> placement = place_ranks(cluster, options);
  const Cluster::Job job = cluster.add_job(placement);
  const Milliseconds join = cluster.time_barrier(job);
  cluster.pass(100ms);
  fmt::print("{} ranks on {} hosts join in {:.2f} ms, and a barrier takes {:.2f} ms\n", options.ranks,
             std::ranges::max(placement) + 1, join.count(), Milliseconds(cluster.time_barrier(job)).count());
  report_idling(cluster, options);
  fmt::print("{:14} {:>9} {:>9} {:>9} {:>7} {:>7} {:>7} {:>8} {:>7}\n", "call", "bytes", "limit ms", "median ms",
             "/ limit", "worst", "first", "dropped", "uplink");
  for (const double size : options.sizes) {
    for (const std::string& name : options.calls) {
      CheckedCall call(name, static_cast<size_t>(size), options.ranks, Random(options.cluster.seed).branch(name));
      fmt::print("{:14} {:9.0f} ", name, size);
      report_call(cluster, job, call, call.least_bytes(placement), options);
    }
  }
  report_idling(cluster, options);
  std::quick_exit(0);  // Taking a large group down would take minutes.
}

void add_options(CLI::App& app, Options& options) {
  ClusterOptions& cluster = options.cluster;
  const auto add_time = [&](const std::string& name, Duration& time, const std::string& help) {
    app.add_option_function<double>(
           name, [&time](double value) { time = from_seconds(value / 1e3); }, help + ", in ms")
        ->check(CLI::NonNegativeNumber);
  };
  const auto add_rate = [&](const std::string& name, Rate& rate, const std::string& help) {
    app.add_option_function<double>(
           name, [&rate](double value) { rate = Rate::bits_per_second(value * 1e9); }, help + ", in Gbit/s")
        ->check(CLI::PositiveNumber);
  };
  app.add_option("--calls", options.calls, "\"experts\" is an uneven all-to-all")
      ->check(CLI::IsMember(CheckedCall::kNames));
  app.add_option("--sizes", options.sizes, "Of a rank's largest buffer, in bytes")->check(CLI::PositiveNumber);
  app.add_option("--ranks", options.ranks)->check(CLI::PositiveNumber);
  app.add_option("--per-host", options.per_host, "The hosts' ranks, in rotation")->check(CLI::PositiveNumber);
  app.add_option("--per-rack", options.per_rack, "Hosts. The last column is an uplink's bytes over the limit's");
  app.add_flag("--shuffle", options.shuffles, "Numbers the ranks in a random order");
  app.add_option("--repeats", options.repeats, "Calls that follow the first")->check(CLI::PositiveNumber);
  app.add_flag("--idle", options.measures_idling, "Also counts the packets of an idle group");
  add_rate("--gbits", cluster.nic_rate, "A NIC's rate");
  add_rate("--uplink-gbits", cluster.uplink_rate, "The rate of a rack's uplink");
  add_rate("--local-gbits", cluster.memory.rate, "How fast a rank copies to or from shared memory");
  app.add_flag("!--unstated", cluster.states_rate, "The NICs state no rate");
  app.add_option("--overstated", cluster.overstatement, "The NICs state this many times their rate")
      ->check(CLI::PositiveNumber);
  add_time("--round-trip", cluster.round_trip, "Between two hosts");
  add_time("--crossing", cluster.crossing, "What a round trip between racks takes longer, as between sites");
  app.add_flag("--sites", cluster.states_sites, "Each rank states its rack as its site");
  add_time("--buffer", cluster.buffer, "Of a switch's port");
  add_time("--jitter", cluster.jitter, "A packet's mean extra delay");
  add_time("--pause", options.pause, "Between calls");
  app.add_option("--loss", cluster.loss, "The fraction of packets lost at random")->check(CLI::Range(0.0, 1.0));
  app.add_option_function<int>("--mtu", [&](int size) { cluster.mtu = Bytes(size); });
  app.add_option("--seed", cluster.seed);
}

}  // namespace
}  // namespace taketurns::collective

int main(int argc, char** argv) try {
  taketurns::collective::Options options;
  CLI::App app("Plays one large group in virtual time, and prints each call's time over its limit.");
  taketurns::collective::add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  taketurns::collective::play(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "simulated_group: {}\n", error.what());
  return 1;
}
