// Plays a scenario on real processes: this host's share of it, if there are several hosts.
#pragma once

#include <filesystem>
#include <optional>

#include "launch/children.h"
#include "launch/cluster.h"
#include "launch/health.h"

namespace taketurns {

struct RunOptions {
  std::filesystem::path out;
  std::filesystem::path state;  ///< Where the workers' disks go. By default, under `out`.
  double slow = 1;
  std::string fabric = "software";
  std::string links;  ///< On the kernel fabric, "tbf" or "polled". By default it depends on the rates.
  bool durable = true;
  /// In a heavy run, workers take the idle scheduling class so that switches run first. Other programs then starve
  /// them.
  bool may_idle_workers = true;
  ClusterOptions cluster;
};

struct RunOutcome {
  Health health;
  std::optional<OverloadWarning> overload;
  bool is_whole = true;  ///< The folder has all the workers' logs, since there was one host.
  /// If a signal cut the run short. The folder has the logs up to then.
  std::optional<Interrupted> interruption;
};

/// Leaves the scenario, the logs, host.json and links.csv in `options.out`, and shows progress on standard error. The
/// calling process must have one thread. Throws Error, or Interrupted if that comes before the start.
RunOutcome launch(const Scenario& scenario, const RunOptions& options);

}  // namespace taketurns
