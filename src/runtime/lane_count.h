// How many lanes an endpoint may use.
#pragma once

#include <filesystem>
#include <optional>

#include "taketurns/event_loop.h"

namespace taketurns {

/// The processor time that this process can get, in cores.
struct CoreBudget {
  int own = 1;                  ///< In its affinity mask.
  int launcher = 1;             ///< In its own mask or its parent's. The job's other local processes run on these.
  std::optional<double> quota;  ///< Of its control group, which those processes share too.

  static CoreBudget of_this_process();
};

int cores_of_this_thread();
/// The tightest CPU quota of the process's control groups and their ancestors. Tests give another `root`.
std::optional<double> cpu_quota(const std::filesystem::path& root = "/");

/// Throws Error(invalid_argument).
int choose_lanes(const EndpointOptions& options, const CoreBudget& cores = CoreBudget::of_this_process());

}  // namespace taketurns
