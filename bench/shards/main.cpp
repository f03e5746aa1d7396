// Two hosts, each a set of this machine's processors, whose ranks exchange buffers in pairs over loopback.
#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include <deque>
#include <thread>

#include "bare_udp.h"
#include "harness.h"
#include "taketurns/group.h"
#include "tcp_pair.h"

namespace taketurns::bench {
namespace {

struct Hosts {
  /// Runs jobs on the processors of a rank's host. Ranks 2n and 2n+1 are a pair.
  void run(size_t rank, const std::vector<Side::Job>& jobs) const {
    const auto all = [&] {
      std::vector<std::jthread> others(jobs.begin() + 1, jobs.end());
      jobs.front()();
    };
    run_pinned({all}, rank % 2 * cores, cores);
  }

  size_t ranks = 1;  // On each host.
  size_t cores = 1;
  int mtu = 9000;
  int repeats = 4;
  bool with_limits = true;
};

struct Contender {
  std::string name;
  std::vector<std::unique_ptr<Side>> ranks;
  std::vector<double> rates;
  std::vector<double> costs;
};

Contender over_tcp(const Hosts& hosts, Burst& burst) {
  Contender contender{fmt::format("{} TCP flows each way", hosts.cores)};
  std::vector<TcpPair> pairs;
  while (pairs.size() < 2 * hosts.cores) pairs.emplace_back(hosts.mtu, false);
  for (const size_t host : {0, 1}) {
    std::vector<Side::Job> jobs(pairs.size());
    for (size_t flow = 0; flow < pairs.size(); ++flow) {
      jobs[flow] = [&, host, flow] {
        for (int repeat = 0; repeat < hosts.repeats; ++repeat) {
          flow % 2 == host ? pairs[flow].client.write(burst.source(flow, pairs.size()))
                           : pairs[flow].server.read(burst.target(flow, pairs.size()));
        }
      };
    }
    contender.ranks.push_back(std::make_unique<Side>([&] { return [&] { hosts.run(host, jobs); }; }));
  }
  return contender;
}

Contender over_bare_udp(const Hosts& hosts, Burst& burst, bool is_sealed) {
  Contender contender{is_sealed ? "bare UDP and the cipher" : "bare UDP"};
  std::deque<BareUdpPair> pairs;
  while (pairs.size() < hosts.cores) pairs.emplace_back(hosts.mtu, is_sealed);
  for (const size_t host : {0, 1}) {
    std::vector<Side::Job> jobs(pairs.size());
    for (size_t core = 0; core < pairs.size(); ++core) {
      jobs[core] = [&, host, core, flow = 2 * core + host, flows = 2 * pairs.size()] {
        for (int repeat = 0; repeat < hosts.repeats; ++repeat)
          pairs[core].exchange(host, burst.source(flow, flows), burst.target(flow ^ 1, flows));
      };
    }
    contender.ranks.push_back(std::make_unique<Side>([&] { return [&] { run_pinned(jobs, host * hosts.cores); }; }));
  }
  return contender;
}

Contender over_groups(const Hosts& hosts, Burst& burst, int shards) {
  Contender contender{shards == 0 ? "taketurns" : fmt::format("taketurns, shards = {}", shards)};
  const size_t total = 2 * hosts.ranks;
  const auto addresses = make_shared_memory<Address>(total);
  GroupEndpointOptions options{endpoint_options(hosts.mtu)};
  options.local_processes = static_cast<int>(hosts.ranks);
  options.lanes = static_cast<int>(std::clamp<size_t>(hosts.cores / hosts.ranks, 1, kMaxLanes));
  options.shards = shards;
  for (size_t rank = 0; rank < total; ++rank) {
    std::optional<GroupEndpoint> endpoint;
    std::optional<Group> group;
    const auto exchange = [&] {
      const size_t other = 1 - rank % 2;
      if (!group)
        group.emplace(*endpoint, GroupOptions{static_cast<int>(rank % 2), {addresses[rank & ~1], addresses[rank | 1]}});
      std::vector<Input> inputs(2);
      std::vector<Output> outputs(2);
      inputs[other] = burst.source(rank, total);
      outputs[other] = burst.target(rank ^ 1, total);
      for (int repeat = 0; repeat < hosts.repeats; ++repeat) group->all_to_all(inputs, outputs).wait();
    };
    contender.ranks.push_back(std::make_unique<Side>([&] {
      hosts.run(rank, {[&] { endpoint.emplace(options); }});
      addresses[rank] = endpoint->address();
      return [&] { hosts.run(rank, {exchange}); };
    }));
  }
  return contender;
}

void measure(Contender& contender, double gigabytes_each_way) {
  Duration cpu{};
  for (const auto& rank : contender.ranks) cpu -= rank->cpu_time();
  const Time start = now();
  for (const auto& rank : contender.ranks) rank->start();
  for (const auto& rank : contender.ranks) rank->wait();
  contender.rates.push_back(8 * gigabytes_each_way / to_seconds(now() - start));
  for (const auto& rank : contender.ranks) cpu += rank->cpu_time();
  contender.costs.push_back(to_seconds(cpu) / (2 * gigabytes_each_way));
}

void compare(const Hosts& hosts, Bytes size, const std::vector<int>& shards, int rounds) {
  Burst burst(Bytes(size.count() * 2 * hosts.ranks));
  std::vector<Contender> contenders;
  if (hosts.with_limits) {
    contenders.push_back(over_tcp(hosts, burst));
    for (const bool is_sealed : {false, true}) contenders.push_back(over_bare_udp(hosts, burst, is_sealed));
  }
  for (const int count : shards) contenders.push_back(over_groups(hosts, burst, count));
  for (int round = 0; round <= rounds; ++round) {
    for (Contender& contender : contenders) {
      measure(contender, hosts.repeats * static_cast<double>(burst.source().size()) / 2e9);
      burst.check_and_clear();
      if (round == 0) contender.rates = contender.costs = {};
    }
  }
  for (const Contender& each : contenders) {
    fmt::print("{:<24} {:>20} Gbit/s each way {:>18} CPU s/GB\n", each.name, spread(each.rates, 1),
               spread(each.costs, 2));
  }
}

}  // namespace
}  // namespace taketurns::bench

int main(int argc, char** argv) try {
  using namespace taketurns;
  using namespace taketurns::bench;
  endpoint_options(0);  // Makes the key before any process is forked.
  Hosts hosts;
  std::string size = "512MB";
  std::vector<int> shards{1, 0};
  int rounds = 5;
  CLI::App app("Times ranks that send and receive at once, beside TCP and bare UDP, and checks every byte.");
  app.option_defaults()->always_capture_default();
  app.add_option("--ranks", hosts.ranks, "On each of the two hosts")->check(CLI::PositiveNumber);
  app.add_option("--cores", hosts.cores, "Of each host")->check(CLI::PositiveNumber);
  app.add_option("--size", size, "What each rank sends in one call");
  app.add_option("--repeats", hosts.repeats, "Calls in each round")->check(CLI::PositiveNumber);
  app.add_option("--shards", shards, "The counts to compare, where 0 is automatic")->delimiter(',');
  app.add_flag("!--alone", hosts.with_limits, "Leave out TCP and bare UDP");
  app.add_option("--mtu", hosts.mtu);
  app.add_option("--rounds", rounds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  compare(hosts, parse_bytes(size), shards, rounds);
} catch (const std::exception& error) {
  std::fprintf(stderr, "shards_bench: %s\n", error.what());
  return 1;
}
