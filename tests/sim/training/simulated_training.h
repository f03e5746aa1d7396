// Training jobs in virtual time, which tell the transport neither the size of their bursts nor the NIC's rate.
#pragma once

#include <deque>
#include <numeric>

#include "base/nic_rate.h"
#include "sim/host.h"
#include "training/rank.h"

namespace taketurns::training {

/// The first half of each job's ranks is at one end of a link, and the second half at the other.
struct Cluster {
  std::vector<Job> jobs;
  Rate link = Rate::bits_per_second(3e9);
  Duration buffer = std::chrono::milliseconds(10);
  Jitter jitter;
  Duration timer_lateness = std::chrono::microseconds(20);
  Settings settings{.mtu = Bytes(9000)};
  int iterations = 100;
  uint64_t seed = 1;
};

/// For each job and iteration, the milliseconds for which its ranks were blocked, on average.
using Waits = std::vector<std::vector<double>>;

/// Every job keeps running until the slowest has done its iterations. Without `shared`, each has a link of its own.
inline Waits play(const Cluster& cluster, bool shared, Duration Iteration::*wait = &Iteration::blocked) {
  using namespace std::chrono_literals;
  const Random random(cluster.seed);
  const std::unique_ptr<Crypto> crypto = sim::make_hollow_crypto(random.branch("crypto"));
  sim::EventQueue queue(16us);
  std::vector<std::pair<sim::PortId, bool>> places;  // Each host's link, and its end of that.
  const auto route = [&](sim::HostId from, sim::HostId to) {
    const auto [link, end] = places[to];
    return std::vector<sim::PortId>{3 * link + (places[from].second == end ? 2 : end)};
  };
  sim::Fabric fabric(queue, {.route = route, .hollow = true, .delay_jitter = 10us, .random = random.branch("fabric")});
  const Rate fast = Rate::bits_per_second(400e9);
  std::deque<sim::Host> hosts;
  std::vector<std::pair<size_t, const Rank*>> ranks;  // Each with its job.
  for (size_t index = 0; index < cluster.jobs.size(); ++index) {
    const Job& job = cluster.jobs[index];
    for (const Rate rate : {cluster.link, cluster.link, fast})
      fabric.add_port(Port(rate, cluster.buffer, 50us, random));
    const size_t first = hosts.size();
    const size_t size = job.ranks.size();
    for (size_t rank = 0; rank < size; ++rank) {
      places.emplace_back(static_cast<sim::PortId>(shared ? 0 : index), 2 * rank >= size);
      hosts.emplace_back(fabric, *crypto,
                         sim::HostOptions{.timer_lateness = cluster.timer_lateness, .interface_rate = kUnknownNicRate},
                         random.branch("host", hosts.size()));
    }
    for (size_t rank = 0; rank < size; ++rank) {
      const auto address = [&](size_t ahead) { return hosts[first + (rank + ahead) % size].address(); };
      const Rank::Setup setup{.job = job,
                              .index = rank,
                              .neighbours = {address(1), address(size - 1)},
                              .jitter = cluster.jitter,
                              .own_random = random.branch("rank", first + rank),
                              .job_random = random.branch("job", index)};
      const auto make_rank = [&](Transport& transport) {
        auto made = std::make_shared<Rank>(transport, setup);
        ranks.emplace_back(index, made.get());
        return made;
      };
      hosts[first + rank].start({.key = {{std::byte{1}}}, .settings = cluster.settings, .make_application = make_rank});
    }
  }
  const auto is_done = [&](const auto& rank) { return std::ssize(rank.second->iterations()) >= cluster.iterations; };
  while (!std::ranges::all_of(ranks, is_done)) {
    if (queue.now() > Time(cluster.iterations * 10s)) throw Error(ErrorCode::deadline, "a job is stuck");
    queue.after(10ms, [] {});
    queue.run_until(queue.now() + 10ms);
  }
  Waits waits(cluster.jobs.size(), std::vector<double>(cluster.iterations));
  for (const auto& [job, rank] : ranks) {
    const auto size = static_cast<double>(cluster.jobs[job].ranks.size());
    for (int index = 0; index < cluster.iterations; ++index)
      waits[job][index] += 1e3 * to_seconds(rank->iterations()[index].*wait) / size;
  }
  return waits;
}

inline double mean(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0) / static_cast<double>(values.size());
}

/// Over all jobs, and so many iterations from the one numbered `first`.
inline double mean(const Waits& waits, size_t first, size_t count = std::dynamic_extent) {
  double sum = 0;
  for (const std::vector<double>& job : waits) sum += mean(std::span(job).subspan(first, count));
  return sum / static_cast<double>(waits.size());
}

}  // namespace taketurns::training
