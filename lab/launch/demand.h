// What playing a scenario on real processes asks of a machine, worked out beforehand.
#pragma once

#include <string>
#include <vector>

#include "scenario/scenario.h"

namespace taketurns {

/// Cores kept busy at full speed, on average.
struct CpuDemand {
  std::vector<double> workers;  ///< By WorkerId.
  std::vector<double> ports;    ///< By LinkId.

  double total() const;
};

CpuDemand cpu_demand(const Scenario& scenario);
/// The same, for a run whose switch processes exchange bundles through shared memory instead of UDP.
CpuDemand cpu_demand_within_host(const Scenario& scenario);

/// What a worker's process will hold, its burst buffers included.
Bytes memory_of(const Scenario& scenario, WorkerId worker);

/// How many cores this process's CPU affinity allows.
size_t allowed_cores();

struct Machine {
  double cores = 1;
  Bytes memory;

  /// What this process may use, within its CPU affinity and its control group's limits.
  static Machine here();
};

struct Estimate {
  size_t processes = 0;
  double cores = 0;  ///< The cores kept busy without --slow.
  Bytes memory;
  bool fits_memory = true;
  int min_slow = 1;  ///< The smallest --slow at which the machine should keep up.
};

/// For a run on one machine.
Estimate estimate_run(const Scenario& scenario, const Machine& machine = Machine::here());
/// One or two sentences: what the run needs, and whether and how `machine` can play it.
std::string describe_fit(const Scenario& scenario, const Machine& machine = Machine::here());

/// Above this share of its cores, a machine wakes processes too late for the delay signal.
inline constexpr double kUsableCpuShare = 0.8;

}  // namespace taketurns
