#include "launch/demand.h"

#include <fmt/core.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <numeric>

#include "launch/placement.h"
#include "scenario/load.h"
#include "switch/switch_process.h"

namespace taketurns {
namespace {

// CPU seconds. Most of the cost is per batch: system calls, wake-ups, and the same again for its acknowledgement.
constexpr double kWorkerPerBatch = 32e-6;  // At each end.
constexpr double kWorkerPerPacket = 1e-6;
constexpr double kEdgePortPerBatch = 13e-6;
constexpr double kEdgePortPerPacket = 0.5e-6;
constexpr double kTrunkPortPerPacket = 2e-6;
constexpr double kTrunkPortPerBundle = 10e-6;   // One in and one out.
constexpr double kSharedMemoryTrunkCost = 0.5;  // A factor on both trunk costs.
/// A sender's batch holds about this much of its NIC's time.
constexpr Duration kBatchTime = std::chrono::microseconds(100);
constexpr Bytes kProcessMemory{2 << 20};

}  // namespace

double CpuDemand::total() const {
  return std::accumulate(workers.begin(), workers.end(), 0.0) + std::accumulate(ports.begin(), ports.end(), 0.0);
}

CpuDemand cpu_demand(const Scenario& scenario) {
  const std::vector<Rate> offered = offered_load(scenario).links;
  CpuDemand demand{std::vector<double>(scenario.workers.size()), {}};
  for (LinkId id = 0; id < scenario.links.size(); ++id) {
    const Rate rate = std::min(offered[id], scenario.links[id].rate);
    const double packets = rate.bytes_per_second() / static_cast<double>(scenario.mtu.count());
    const Link& link = scenario.links[id];
    if (id < scenario.trunk_count()) {
      const double bundles = std::min(packets, kRoundsPerBuffer / to_seconds(scenario.buffer));
      demand.ports.push_back(packets * kTrunkPortPerPacket + bundles * kTrunkPortPerBundle);
      continue;
    }
    const double per_batch = std::clamp(link.rate * kBatchTime / scenario.mtu, 2.0, 44.0);
    demand.ports.push_back(packets * (kEdgePortPerPacket + kEdgePortPerBatch / per_batch));
    demand.workers[(link.from.is_worker ? link.from : link.to).id] +=
        packets * (kWorkerPerPacket + kWorkerPerBatch / per_batch);
  }
  return demand;
}

CpuDemand cpu_demand_within_host(const Scenario& scenario) {
  CpuDemand demand = cpu_demand(scenario);
  for (double& port : std::span(demand.ports).first(scenario.trunk_count())) port *= kSharedMemoryTrunkCost;
  return demand;
}

Bytes memory_of(const Scenario& scenario, WorkerId worker) {
  const Job& job = scenario.jobs[scenario.workers[worker].job];
  const auto by_burst = [](const Step& a, const Step& b) { return a.burst < b.burst; };
  const Bytes burst = std::max_element(job.steps.begin(), job.steps.end(), by_burst)->burst;
  const uint32_t rank = scenario.workers[worker].rank;
  double bursts_held = 2;  // One going out and one coming in.
  if (job.pattern == Pattern::pairs) bursts_held = 1;
  if (job.pattern == Pattern::incast) bursts_held = rank == 0 ? job.worker_count - 1 : 1;
  return kProcessMemory + burst * bursts_held;
}

size_t allowed_cores() {
  cpu_set_t allowed;
  const bool knows_affinity = ::sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  return knows_affinity ? CPU_COUNT(&allowed) : ::sysconf(_SC_NPROCESSORS_ONLN);
}

Machine Machine::here() {
  Machine machine{static_cast<double>(allowed_cores()), Bytes(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE))};
  // These hold "max" where there is no limit, which reads as no number.
  if (double quota = 0, period = 0; std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period) {
    machine.cores = std::min(machine.cores, quota / period);
  }
  if (int64_t limit = 0; std::ifstream("/sys/fs/cgroup/memory.max") >> limit) {
    machine.memory = std::min(machine.memory, Bytes(limit));
  }
  return machine;
}

Estimate estimate_run(const Scenario& scenario, const Machine& machine) {
  const CpuDemand demand = cpu_demand(scenario);
  Estimate estimate{.cores = demand.total()};
  // A worker, or a port, can use only one core.
  double slow = estimate.cores / machine.cores;
  for (const auto* costs : {&demand.workers, &demand.ports}) {
    for (const double cost : *costs) slow = std::max(slow, cost);
  }
  estimate.min_slow = static_cast<int>(std::clamp(std::ceil(slow / kUsableCpuShare), 1.0, 1e9));
  const size_t parts = place(scenario, 1, estimate.min_slow).parts.size();
  estimate.processes = scenario.workers.size() + parts;
  double memory = static_cast<double>(parts * kProcessMemory.count());
  for (WorkerId worker = 0; worker < scenario.workers.size(); ++worker) {
    memory += static_cast<double>(memory_of(scenario, worker).count());
  }
  estimate.memory = Bytes(static_cast<int64_t>(std::min(memory, 9e18)));
  estimate.fits_memory = estimate.memory <= machine.memory;
  return estimate;
}

std::string describe_fit(const Scenario& scenario, const Machine& machine) {
  const Estimate estimate = estimate_run(scenario, machine);
  std::string verdict = "it should keep up in real time";
  if (estimate.min_slow > 1) verdict = fmt::format("it needs about --slow {}", estimate.min_slow);
  if (!estimate.fits_memory) verdict = "it has too little memory: raise --scale, or use `taketurns sim`";
  const std::string cores = estimate.cores < 0.1 ? "under 0.1" : fmt::format("{:.1f}", estimate.cores);
  return fmt::format(
      "A real run takes {} processes, about {} of memory and {} busy cores. This machine has {} and "
      "{:g} cores, so {}.",
      estimate.processes, to_string(estimate.memory), cores, to_string(machine.memory), machine.cores, verdict);
}

}  // namespace taketurns
