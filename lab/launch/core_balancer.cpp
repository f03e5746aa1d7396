#include "launch/core_balancer.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace taketurns {
namespace {

/// In real time. The kernel counts idle time in hundredths of a second.
constexpr double kMinPeriodSeconds = 2;
/// A measurement must be long enough for every job to send and for the workers to finish their last moves.
constexpr double kIterationsPerPeriod = 1.5;
/// The smallest difference in load, as a share of a core, that is worth a move. A smaller one may be noise.
constexpr double kMinGap = 0.02;
/// The share of a gap that is moved. It narrows the gap from both ends, so 0.3 closes 60% of it.
constexpr double kGapMoved = 0.3;

Duration longest_iteration(const Scenario& scenario) {
  Duration longest{};
  for (const Job& job : scenario.jobs) {
    for (const Step& step : job.steps) longest = std::max(longest, step.compute + step.solo);
  }
  return longest;
}

}  // namespace

CoreBalancer::CoreBalancer(const Scenario& scenario, const Placement& placement, HostIndex host, const CorePlan& plan,
                           double slow)
    : scenario_(scenario),
      placement_(placement),
      workers_(placement.workers_on(host)),
      part_cores_(plan.parts),
      worker_cores_(plan.workers.size()),
      period_(from_seconds(
          std::max(kIterationsPerPeriod * to_seconds(longest_iteration(scenario)), kMinPeriodSeconds / slow))) {
  for (WorkerId id = 0; id < plan.workers.size(); ++id) worker_cores_[id] = plan.workers[id];
}

void CoreBalancer::tick(Duration now) {
  if (now < next_check_) return;
  next_check_ = now + period_;
  if (meter_) rebalance(meter_->shares());
  meter_.emplace();
}

void CoreBalancer::rebalance(std::span<const double> busy) {
  std::vector<size_t> cores(busy.size());
  std::iota(cores.begin(), cores.end(), 0);
  std::sort(cores.begin(), cores.end(), [&](size_t a, size_t b) { return busy[a] > busy[b]; });
  const double per_worker = std::accumulate(busy.begin(), busy.end(), 0.0) / static_cast<double>(workers_.size());
  for (size_t rank = 0; rank < cores.size() / 2; ++rank) {
    const size_t from = cores[rank];
    const size_t to = cores[cores.size() - 1 - rank];
    const double gap = busy[from] - busy[to];
    if (gap < kMinGap) return;
    for (auto moves = std::lround(kGapMoved * gap / per_worker); moves > 0; --moves) move_one(from, to);
  }
}

// Moves a worker of the job that is most unevenly split between the two cores. It prefers a worker that does not share
// its core with its switch.
void CoreBalancer::move_one(size_t from, size_t to) {
  std::vector<int> excess(scenario_.jobs.size());
  std::vector<WorkerId> candidates;
  for (const WorkerId id : workers_) {
    if (core_of(id) == to) --excess[scenario_.workers[id].job];
    if (core_of(id) != from) continue;
    ++excess[scenario_.workers[id].job];
    candidates.push_back(id);
  }
  const auto merit = [&](WorkerId id) {
    const Worker& worker = scenario_.workers[id];
    const size_t home = part_cores_[placement_.owners[worker.uplink]];
    return std::tuple(excess[worker.job], home == to, home != from);
  };
  const auto best = std::max_element(candidates.begin(), candidates.end(),
                                     [&](WorkerId a, WorkerId b) { return merit(a) < merit(b); });
  if (best != candidates.end()) worker_cores_[*best] = to;
}

}  // namespace taketurns
