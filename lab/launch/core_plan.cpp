#include "launch/core_plan.h"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "launch/demand.h"

namespace taketurns {
namespace {

/// Bound processes cannot dodge other programs, so they are bound only where the kernel does worse: with many cores,
/// and enough workers to share out evenly.
constexpr size_t kLargestSmallMachine = 16;
constexpr size_t kLeastWorkersPerCore = 32;

size_t least(const auto& amounts) { return std::min_element(amounts.begin(), amounts.end()) - amounts.begin(); }

class Planner {
 public:
  Planner(const Scenario& scenario, const Placement& placement, HostIndex host, size_t cores)
      : scenario_(scenario),
        placement_(placement),
        host_(host),
        workers_(placement.workers_on(host)),
        load_(cores),
        wished_(cores) {}

  std::optional<CorePlan> plan() {
    const size_t cores = load_.size();
    if (cores <= kLargestSmallMachine || workers_.size() < kLeastWorkersPerCore * cores) return std::nullopt;
    bind_parts();
    deal(keep_near_switches());
    return plan_;
  }

 private:
  PartId part_of(WorkerId worker) const { return placement_.owners[scenario_.workers[worker].uplink]; }

  void bind(WorkerId worker, size_t core) {
    plan_.workers[worker] = core;
    ++members_[scenario_.workers[worker].job][core];
  }

  /// Heaviest first, where the part fits and leaves the most room for its workers.
  void bind_parts() {
    std::vector<double> own(placement_.parts.size());
    for (LinkId link = 0; link < scenario_.links.size(); ++link) own[placement_.owners[link]] += demand_.ports[link];
    std::vector<double> family = own;
    for (const WorkerId id : workers_) family[part_of(id)] += demand_.workers[id];
    std::vector<PartId> parts = placement_.parts_on(host_);
    std::stable_sort(parts.begin(), parts.end(), [&](PartId a, PartId b) { return own[a] > own[b]; });
    for (const PartId part : parts) level_ += family[part] / static_cast<double>(load_.size());
    std::vector<std::pair<double, double>> costs(load_.size());
    for (const PartId part : parts) {
      for (size_t core = 0; core < costs.size(); ++core) {
        costs[core] = {std::max(load_[core] + own[part], level_), wished_[core]};
      }
      const size_t core = plan_.parts[part] = least(costs);
      wished_[core] += family[part];
      load_[core] += own[part];
    }
  }

  /// A core with no room for all keeps a like share of each job's, so that its load does not depend on which jobs are
  /// sending. Returns the others.
  std::vector<WorkerId> keep_near_switches() {
    const std::vector<double> switches = load_;
    std::vector<double> credit(load_.size());
    // Out of step, or all the cores would turn away the same jobs.
    for (size_t core = 0; core < credit.size(); ++core) credit[core] = std::fmod(std::numbers::phi * core, 1);
    std::vector<WorkerId> others;
    for (const WorkerId id : workers_) {
      const size_t core = plan_.parts[part_of(id)];
      credit[core] += wished_[core] <= level_ ? 1 : (level_ - switches[core]) / (wished_[core] - switches[core]);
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

  /// Fills every core's room at the same pace, but passes over one that already has too many of the job.
  void deal(const std::vector<WorkerId>& workers) {
    const auto share_of_room = [&](WorkerId id, size_t core) {
      return demand_.workers[id] / std::max(level_ - load_[core], level_ * 1e-9);
    };
    std::vector<double> filled(load_.size());
    std::vector<std::pair<bool, double>> costs(load_.size());
    for (const WorkerId id : workers) {
      const JobId job = scenario_.workers[id].job;
      const size_t plenty = scenario_.jobs[job].worker_count / filled.size() + 2;
      for (size_t core = 0; core < filled.size(); ++core) {
        costs[core] = {members_[job][core] >= plenty, filled[core] + share_of_room(id, core)};
      }
      const size_t core = least(costs);
      bind(id, core);
      filled[core] = costs[core].second;
    }
  }

  const Scenario& scenario_;
  const Placement& placement_;
  const HostIndex host_;
  const CpuDemand demand_ = cpu_demand_within_host(scenario_);
  std::vector<WorkerId> workers_;
  std::vector<double> load_;    // By core: the work given to it so far.
  std::vector<double> wished_;  // By core: its work if every worker were with its switch.
  std::vector<std::vector<size_t>> members_{scenario_.jobs.size(),
                                            std::vector<size_t>(load_.size())};  // By job and core.
  double level_ = 0;                                                             // A core's equal share.
  CorePlan plan_{std::vector<size_t>(placement_.parts.size()), std::vector<size_t>(scenario_.workers.size())};
};

}  // namespace

std::optional<CorePlan> plan_cores(const Scenario& scenario, const Placement& placement, HostIndex host, size_t cores) {
  return Planner(scenario, placement, host, cores).plan();
}

void keep_to_core(size_t nth) {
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
