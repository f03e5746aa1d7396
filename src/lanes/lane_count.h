// How many lanes an endpoint may use.
#pragma once

#include <filesystem>
#include <optional>

#include "taketurns/event_loop.h"

namespace taketurns {

/// The processor time that this process can get, in cores.
struct CoreBudget {
  int own = 1;       ///< The cores in the process's affinity mask.
  int launcher = 1;  ///< The cores in its own or its parent's mask, which the job's other local processes share.
  std::optional<double> quota;  ///< The CPU quota of its control group, which those processes share too.

  static CoreBudget of_this_process();
};

int cores_of_this_thread();
/// The tightest CPU quota of the process's control groups and their ancestors. Tests give another `root`.
std::optional<double> cpu_quota(const std::filesystem::path& root = "/");

/// Throws Error(invalid_argument).
int choose_lanes(const EndpointOptions& options, const CoreBudget& cores = CoreBudget::of_this_process());

}  // namespace taketurns
