#include "audit/record_faults.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <queue>
#include <set>

#include "audit/outages.h"

namespace taketurns {
namespace {

using Faults = std::vector<std::string>;

/// A burst that was already on its way may still end this long into an outage.
constexpr Duration kOutageOnset = std::chrono::milliseconds(500);

Duration longest_iteration(const Scenario& scenario, const Job& job) {
  Duration longest{};
  for (const Step& step : job.steps) {
    longest = std::max(longest, step.compute + from_seconds(kShareBound * to_seconds(step.equal_share)));
  }
  longest += 6 * (job.jitter + job.skew);
  return longest + drift_over(scenario, longest);
}

void check_timeline(const Scenario& scenario, const Job& job, std::span<const Burst> bursts, Faults& faults) {
  const Outages outages(scenario, job);
  const Duration longest = longest_iteration(scenario, job);
  // Outages that follow each other closely, each with its time to recover, may account for one long stretch.
  const auto is_accounted_for = [&](Duration from, Duration to) {
    for (const Event* event : outages.events()) {
      if (event->at <= from + longest) from = std::max(from, end_of(*event) + kRecoveryTime);
    }
    return to <= from;
  };
  const auto check_hole = [&](Duration from, Duration to) {
    if (is_accounted_for(from, to)) return;
    faults.push_back(fmt::format("{}: nothing from {:.3f} s to {:.3f} s", job.name, to_seconds(from), to_seconds(to)));
  };

  const Burst* previous = nullptr;
  for (const Burst& burst : bursts) {
    check_hole(previous ? previous->end + kRounding : job.start + longest, burst.compute_start);
    if (previous && burst.compute_start < previous->end - kRounding) faults.push_back(job.name + ": rows overlap");
    if (outages.excuse(burst) && !is_accounted_for(burst.compute_start, burst.end - longest)) {
      faults.push_back(fmt::format("{}: slow to recover, at {:.3f} s", job.name, to_seconds(burst.end)));
    }
    const auto lies_within = [&](const Event* event) {
      const bool has_way_round = scenario.routing == Routing::ecmp && event->workers.empty();
      return is_total(*event) && !has_way_round && event->at + kOutageOnset < burst.start && burst.end < end_of(*event);
    };
    if (burst.ok && std::any_of(outages.events().begin(), outages.events().end(), lies_within)) {
      faults.push_back(fmt::format("{}: a burst during its outage, at {:.3f} s", job.name, to_seconds(burst.start)));
    }
    previous = &burst;
  }
  check_hole((previous ? previous->end : job.start) + longest, job.stop - drift_over(scenario, job.stop));
}

void check_compute(const Scenario& scenario, const Job& job, std::span<const Burst> bursts,
                   std::span<const BurstFigures> figures, Faults& faults) {
  double excess = 0;
  double count = 0;
  for (size_t row = 0; row < bursts.size(); ++row) {
    if (figures[row].excused) continue;
    const Duration compute = job.steps[bursts[row].step].compute;
    excess += to_seconds(bursts[row].start - bursts[row].compute_start - compute + drift_over(scenario, compute));
    ++count;
  }
  // Five standard errors of the mean jitter.
  if (count > 0 && excess / count < -5 * to_seconds(job.jitter) / std::sqrt(count) - to_seconds(kRounding)) {
    faults.push_back(job.name + ": computes for less time than the scenario says");
  }
}

struct Demand {
  Duration release;
  Duration deadline;
  Duration service;
};

/// If any order of service meets every deadline, then earliest deadline first does.
bool is_feasible(std::vector<Demand> demands) {
  std::sort(demands.begin(), demands.end(), [](const Demand& a, const Demand& b) { return a.release < b.release; });
  demands.push_back({kForever, kForever, {}});
  const auto is_later = [](const Demand& a, const Demand& b) { return a.deadline > b.deadline; };
  std::priority_queue<Demand, std::vector<Demand>, decltype(is_later)> waiting(is_later);
  Duration now{};
  for (const Demand& next : demands) {
    while (!waiting.empty() && now < next.release) {
      Demand first = waiting.top();
      waiting.pop();
      const Duration slice = std::min(first.service, next.release - now);
      now += slice;
      first.service -= slice;
      if (now > first.deadline) return false;
      if (first.service > Duration(0)) waiting.push(first);
    }
    now = next.release;
    waiting.push(next);
  }
  return true;
}

void check_links(const Scenario& scenario, const Record& record, std::span<const BurstFigures> figures,
                 Faults& faults) {
  using Load = std::map<JobId, double>;  // Seconds on the link for each byte of the job's burst.
  std::vector<Load> loads(scenario.links.size());
  for (JobId job = 0; job < scenario.jobs.size(); ++job) {
    for (const Flow& flow : scenario.jobs[job].flows) {
      for (const LinkId link : flow.route) loads[link][job] += flow.part / scenario.links[link].rate.bytes_per_second();
    }
  }
  std::set<Load> checked;
  // Under ECMP the record does not say which links between switches a flow crossed.
  for (LinkId link = scenario.routing == Routing::ecmp ? scenario.trunk_count() : 0; link < loads.size(); ++link) {
    if (!checked.insert(loads[link]).second) continue;
    std::vector<Demand> demands;
    for (const auto& [id, seconds_per_byte] : loads[link]) {
      const Job& job = scenario.jobs[id];
      for (const Burst& burst : bursts_of(record, id)) {
        if (!burst.ok || figures[&burst - record.data()].excused) continue;
        // A burst starts with its last worker, and the others have been sending.
        const Duration spread = 6 * job.skew + 2 * drift_over(scenario, job.steps[burst.step].compute);
        demands.push_back({burst.start - spread - 2 * scenario.buffer, burst.end,
                           from_seconds(static_cast<double>(job.steps[burst.step].burst.count()) * seconds_per_byte)});
      }
    }
    if (!is_feasible(std::move(demands))) faults.push_back(scenario.link_name(link) + " carries more than it can");
  }
}

}  // namespace

Faults find_record_faults(const Scenario& scenario, const Record& record, std::span<const BurstFigures> figures) {
  Faults faults;
  check_links(scenario, record, figures, faults);
  for (JobId id = 0; id < scenario.jobs.size(); ++id) {
    const std::span<const Burst> bursts = bursts_of(record, id);
    check_timeline(scenario, scenario.jobs[id], bursts, faults);
    check_compute(scenario, scenario.jobs[id], bursts, figures.subspan(bursts.data() - record.data()), faults);
  }
  return faults;
}

}  // namespace taketurns
