#include "launch/core_plan.h"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "launch/demand.h"

namespace taketurns {
namespace {

/// A pinned process cannot move away from other programs. So pin only where the kernel's scheduler does worse, which is
/// with many cores and enough workers to spread evenly.
constexpr size_t kMaxUnpinnedCores = 16;
constexpr size_t kMinWorkersPerCore = 32;

size_t index_of_min(const auto& amounts) { return std::min_element(amounts.begin(), amounts.end()) - amounts.begin(); }

class Planner {
 public:
  Planner(const Scenario& scenario, const Placement& placement, HostIndex host, size_t cores)
      : scenario_(scenario),
        placement_(placement),
        host_(host),
        workers_(placement.workers_on(host)),
        load_(cores),
        ideal_load_(cores) {}

  std::optional<CorePlan> plan() {
    const size_t cores = load_.size();
    if (cores <= kMaxUnpinnedCores || workers_.size() < kMinWorkersPerCore * cores) return std::nullopt;
    bind_parts();
    distribute(keep_near_switches());
    return plan_;
  }

 private:
  PartId part_of(WorkerId worker) const { return placement_.owners[scenario_.workers[worker].uplink]; }

  void bind(WorkerId worker, size_t core) {
    plan_.workers[worker] = core;
    ++members_[scenario_.workers[worker].job][core];
  }

  /// Places the switch parts, heaviest first, each on a core where it fits and leaves the most headroom for its
  /// workers.
  void bind_parts() {
    std::vector<double> own(placement_.parts.size());
    for (LinkId link = 0; link < scenario_.links.size(); ++link) own[placement_.owners[link]] += demand_.ports[link];
    std::vector<double> with_workers = own;
    for (const WorkerId id : workers_) with_workers[part_of(id)] += demand_.workers[id];
    std::vector<PartId> parts = placement_.parts_on(host_);
    std::stable_sort(parts.begin(), parts.end(), [&](PartId a, PartId b) { return own[a] > own[b]; });
    for (const PartId part : parts) mean_load_ += with_workers[part] / static_cast<double>(load_.size());
    std::vector<std::pair<double, double>> costs(load_.size());
    for (const PartId part : parts) {
      for (size_t core = 0; core < costs.size(); ++core) {
        costs[core] = {std::max(load_[core] + own[part], mean_load_), ideal_load_[core]};
      }
      const size_t core = plan_.parts[part] = index_of_min(costs);
      ideal_load_[core] += with_workers[part];
      load_[core] += own[part];
    }
  }

  /// Pins workers to their switch's core, and returns those that do not fit. A full core keeps the same share of every
  /// job's workers, so that its load does not depend on which jobs are sending.
  std::vector<WorkerId> keep_near_switches() {
    const std::vector<double> switches = load_;
    std::vector<double> credit(load_.size());
    // Start the cores at different phases, or all of them would reject the same jobs.
    for (size_t core = 0; core < credit.size(); ++core) credit[core] = std::fmod(std::numbers::phi * core, 1);
    std::vector<WorkerId> others;
    for (const WorkerId id : workers_) {
      const size_t core = plan_.parts[part_of(id)];
      credit[core] +=
          ideal_load_[core] <= mean_load_ ? 1 : (mean_load_ - switches[core]) / (ideal_load_[core] - switches[core]);
      if (credit[core] < 1) {
        others.push_back(id);
        continue;
      }
      credit[core] -= 1;
      bind(id, core);
      load_[core] += demand_.workers[id];
    }
    return others;
  }

  /// Fills every core's headroom at the same pace, but skips a core that already has too many of the job's workers.
  void distribute(const std::vector<WorkerId>& workers) {
    const auto share_of_headroom = [&](WorkerId id, size_t core) {
      return demand_.workers[id] / std::max(mean_load_ - load_[core], mean_load_ * 1e-9);
    };
    std::vector<double> filled(load_.size());
    std::vector<std::pair<bool, double>> costs(load_.size());
    for (const WorkerId id : workers) {
      const JobId job = scenario_.workers[id].job;
      const size_t max_per_core = scenario_.jobs[job].worker_count / filled.size() + 2;
      for (size_t core = 0; core < filled.size(); ++core) {
        costs[core] = {members_[job][core] >= max_per_core, filled[core] + share_of_headroom(id, core)};
      }
      const size_t core = index_of_min(costs);
      bind(id, core);
      filled[core] = costs[core].second;
    }
  }

  const Scenario& scenario_;
  const Placement& placement_;
  const HostIndex host_;
  const CpuDemand demand_ = cpu_demand_within_host(scenario_);
  std::vector<WorkerId> workers_;
  std::vector<double> load_;        // By core: the work given to it so far.
  std::vector<double> ideal_load_;  // By core: its work if every worker were with its switch.
  std::vector<std::vector<size_t>> members_{scenario_.jobs.size(),
                                            std::vector<size_t>(load_.size())};  // By job and core.
  double mean_load_ = 0;                                                         // A core's equal share.
  CorePlan plan_{std::vector<size_t>(placement_.parts.size()), std::vector<size_t>(scenario_.workers.size())};
};

}  // namespace

std::optional<CorePlan> plan_cores(const Scenario& scenario, const Placement& placement, HostIndex host, size_t cores) {
  return Planner(scenario, placement, host, cores).plan();
}

void pin_to_core(size_t nth) {
  static const cpu_set_t allowed = [] {
    cpu_set_t cores{};
    ::sched_getaffinity(0, sizeof cores, &cores);
    return cores;
  }();
  cpu_set_t cores = allowed;
  for (size_t core = 0, seen = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && seen++ != nth) CPU_CLR(core, &cores);
  }
  ::sched_setaffinity(0, sizeof cores, &cores);
}

}  // namespace taketurns
