// How many lanes an endpoint may use.
#pragma once

#include <optional>

#include "os/cpu_quota.h"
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

/// One serving thread cannot keep more lanes than this busy.
inline constexpr int kMaxAutomaticLanes = 8;

/// Throws Error(invalid_argument).
int choose_lanes(const EndpointOptions& options, const CoreBudget& cores = CoreBudget::of_this_process(),
                 int max_automatic = kMaxAutomaticLanes);

}  // namespace taketurns
