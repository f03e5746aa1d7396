// Carries out a CorePlan, and corrects it during the run.
//
// A job has workers on every core, so the busiest core holds up all of them. No plan can know which cores serve the
// disk's interrupts, share their hardware with a busy neighbour, or run another program.
#pragma once

#include <atomic>

#include "launch/core_plan.h"
#include "launch/health.h"
#include "util/shared_array.h"

namespace taketurns {

/// Made in the launcher before it forks.
class CoreBalancer {
 public:
  CoreBalancer(const Scenario& scenario, const Placement& placement, HostIndex host, const CorePlan& plan, double slow);

  size_t core_of(WorkerId worker) const { return worker_cores_[worker]; }
  /// Each is called in the process that it binds. A worker moves only when it calls again.
  void bind_part(PartId part) const { pin_to_core(part_cores_[part]); }
  void bind_worker(WorkerId worker) const { pin_to_core(core_of(worker)); }

  /// Now and then, measures the cores and calls rebalance().
  void tick(Duration now);
  /// Gives some workers of the busiest cores to the idlest. `busy` is each core's share.
  void rebalance(std::span<const double> busy);

 private:
  void move_one(size_t from, size_t to);

  const Scenario& scenario_;
  const Placement& placement_;
  std::vector<WorkerId> workers_;  // This host's.
  std::vector<size_t> part_cores_;
  SharedArray<std::atomic<size_t>> worker_cores_;
  Duration period_;
  Duration next_check_{};
  std::optional<BusyMeter> meter_;
};

}  // namespace taketurns
