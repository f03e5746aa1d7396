// The body of one worker's process.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>

#include "workload/fabric.h"

namespace taketurns {

/// What a worker shows its launcher, in shared memory. Nothing passes the other way.
struct WorkerStatus {
  std::atomic<bool> is_ready;  ///< It has its socket and its disk.
  std::atomic<bool> is_finished;
  std::atomic<uint64_t> iteration;
  std::atomic<double> slowdown;  ///< The slowdown of its last iteration, or zero before the first.
  Lateness timers;               ///< Sampled in each iteration. Read only once the worker is dead.
};

struct WorkerLaunch {
  WorkerId id = 0;
  uint64_t run = 0;  ///< The job's key comes from it.
  double slow = 1;
  bool durable = true;
  /// Run only when no switch wants the core. A switch is one busy process among many light ones, so on a crowded
  /// machine an equal share of a core would starve it.
  bool low_priority = false;
  std::filesystem::path run_folder;
  std::filesystem::path state_folder;
  /// Blocks until the launcher knows scenario time zero, on the transport's clock.
  std::function<Time()> await_origin;
};

/// Returns only by throwing.
void run_worker(const Scenario& scenario, Fabric& fabric, const WorkerLaunch& launch, WorkerStatus& status);

}  // namespace taketurns
