// Slowdown, settling and order, after the last change.
#include <algorithm>

#include "audit/figures.h"
#include "audit/likeness.h"
#include "audit/neighbours.h"

namespace taketurns {
namespace {

constexpr size_t kIterationsToConverge = 50;
constexpr size_t kSettlingWindow = 5;
constexpr double kSettlingMargin = 1.02;

using Bursts = std::span<const Burst>;

struct SteadyJob {
  JobId id = 0;
  const Job* job = nullptr;
  std::vector<Burst> bursts;

  Bursts from(size_t first, size_t count = SIZE_MAX) const {
    first = std::min(first, bursts.size());
    return Bursts(bursts).subspan(first, std::min(count, bursts.size() - first));
  }
  Bursts steady() const { return from(std::min(kIterationsToConverge, 2 * bursts.size() / 3)); }
};

/// A random delay of the starts is part of the run, not a change to it.
Duration last_change(const Scenario& scenario) {
  if (scenario.overrides.random_starts) {
    Overrides undelayed = scenario.overrides;
    undelayed.random_starts = false;
    return last_change(parse_scenario(scenario.text, scenario.name, undelayed));
  }
  Duration last{};
  const auto consider = [&](Duration time) {
    if (time < scenario.duration) last = std::max(last, time);
  };
  for (const Change& change : scenario.changes()) consider(change.at);
  for (const Job& job : scenario.jobs) {
    consider(job.start);
    consider(job.stop);
  }
  return last;
}

template <typename Part>
double mean_slowdown(const std::vector<SteadyJob>& jobs, Part part_of) {
  double sum = 0;
  double workers = 0;
  for (const SteadyJob& entry : jobs) {
    const Bursts part = part_of(entry);
    if (part.empty()) continue;
    sum += slowdown_of(*entry.job, part) * entry.job->worker_count;
    workers += entry.job->worker_count;
  }
  return sum / workers;
}

bool are_alike(const Job& a, const Job& b) {
  return std::equal(a.steps.begin(), a.steps.end(), b.steps.begin(), b.steps.end(),
                    [](const Step& x, const Step& y) { return x.compute == y.compute && x.burst == y.burst; });
}

bool is_run_alone(const Run& alone, const Job& job, const Run& run) {
  const Job& lone = alone.scenario.jobs.front();
  const auto same_solo = [](const Step& a, const Step& b) {
    return std::chrono::abs(a.solo - b.solo) <= a.solo / 1000;
  };
  return alone.scenario.jobs.size() == 1 && lone.policy == job.policy && lone.pattern == job.pattern &&
         lone.worker_count == job.worker_count && are_alike(lone, job) &&
         std::ranges::equal(lone.steps, job.steps, same_solo) && unlike_transport(alone, run).empty();
}

/// How long the neighbours' bursts ran beside this one, summed over them, up to `most`.
Duration overlap(const Record& record, const Burst& burst, const std::set<JobId>& neighbours, Duration most) {
  Duration total{};
  for (auto job = neighbours.begin(); job != neighbours.end() && total < most; ++job) {
    const Bursts theirs = bursts_of(record, *job);
    for (auto other = std::ranges::upper_bound(theirs, burst.start, {}, &Burst::end);
         other != theirs.end() && other->start < burst.end; ++other) {
      total += std::min(other->end, burst.end) - std::max(other->start, burst.start);
    }
  }
  return std::min(total, most);
}

/// A burst that is slow by itself has not collided, and nor has one that had its full rate beside others.
double collision_time(const Record& record, const Neighbours& neighbours, const std::vector<SteadyJob>& jobs) {
  double lost = 0;
  double alone = 0;
  for (const SteadyJob& entry : jobs) {
    if (neighbours[entry.id].empty()) continue;
    for (const Burst& burst : entry.steady()) {
      const Duration solo = entry.job->steps[burst.step].solo;
      const Duration excess = std::max(burst.end - burst.start - solo, Duration());
      lost += entry.job->worker_count * to_seconds(overlap(record, burst, neighbours[entry.id], excess));
      alone += entry.job->worker_count * to_seconds(solo);
    }
  }
  return alone > 0 ? lost / alone : 0;
}

/// Two jobs keep their order while each iteration of the one holds exactly one burst of the other.
double order_swaps(const Neighbours& neighbours, const std::vector<SteadyJob>& jobs) {
  size_t iterations = 0;
  size_t swaps = 0;
  for (const SteadyJob& one : jobs) {
    for (const JobId id : neighbours[one.id]) {
      const auto other = std::ranges::lower_bound(jobs, id, {}, &SteadyJob::id);
      if (id < one.id || other == jobs.end() || other->id != id || !are_alike(*one.job, *other->job)) continue;
      const Bursts theirs = other->steady();
      size_t passed = 0;
      for (const Burst& burst : one.steady()) {
        if (burst.end <= theirs.front().end || burst.end >= theirs.back().end) continue;
        const size_t before = passed;
        while (theirs[passed].end <= burst.end) ++passed;
        if (before == 0) continue;
        ++iterations;
        swaps += passed - before != 1;
      }
    }
  }
  return iterations == 0 ? 0 : static_cast<double>(swaps) / static_cast<double>(iterations);
}

std::optional<size_t> steady_after(const std::vector<SteadyJob>& jobs, double steady_slowdown) {
  size_t min_bursts = SIZE_MAX;
  for (const SteadyJob& entry : jobs) min_bursts = std::min(min_bursts, entry.bursts.size());
  for (size_t first = 0; first < min_bursts; ++first) {
    const auto window = [first](const SteadyJob& entry) { return entry.from(first, kSettlingWindow); };
    if (mean_slowdown(jobs, window) <= kSettlingMargin * steady_slowdown) return first;
  }
  return {};
}

}  // namespace

double slowdown_of(const Job& job, std::span<const Burst> bursts) {
  Duration taken{};
  Duration alone{};
  for (const Burst& burst : bursts) {
    taken += burst.end - burst.compute_start;
    alone += job.steps[burst.step].compute + job.steps[burst.step].solo;
  }
  return to_seconds(taken) / to_seconds(std::max(alone, Duration(1)));
}

std::optional<SteadyState> compute_steady_state(const Scenario& scenario, const Record& record) {
  SteadyState steady_state{.last_change = last_change(scenario)};
  std::vector<SteadyJob> jobs;
  jobs.reserve(scenario.jobs.size());
  for (JobId id = 0; id < scenario.jobs.size(); ++id) jobs.push_back({id, &scenario.jobs[id]});
  for (const Burst& burst : record) {
    if (burst.ok && burst.compute_start >= steady_state.last_change) jobs[burst.job].bursts.push_back(burst);
  }
  std::erase_if(jobs, [](const SteadyJob& entry) { return entry.bursts.size() < 2 * kSettlingWindow; });
  if (jobs.empty()) return {};

  steady_state.slowdown = mean_slowdown(jobs, [](const SteadyJob& entry) { return entry.steady(); });
  steady_state.slowdown_from_iteration_5 =
      mean_slowdown(jobs, [](const SteadyJob& entry) { return entry.from(kWarmUpIterations); });
  steady_state.steady_after = steady_after(jobs, steady_state.slowdown);
  const Neighbours neighbours = neighbours_of_jobs(scenario);
  steady_state.collision_time = collision_time(record, neighbours, jobs);
  steady_state.order_swaps = order_swaps(neighbours, jobs);
  steady_state.job_slowdowns.resize(scenario.jobs.size());
  std::vector<double> each;
  double workers = 0;
  for (const SteadyJob& entry : jobs) {
    const double slowdown = slowdown_of(*entry.job, entry.steady());
    steady_state.job_slowdowns[entry.id] = slowdown;
    workers += entry.job->worker_count;
    steady_state.worst_job_slowdown = std::max(steady_state.worst_job_slowdown, slowdown);
    for (const Burst& burst : entry.steady()) each.push_back(slowdown_of(*entry.job, {&burst, 1}));
  }
  steady_state.part_of_workers = workers / static_cast<double>(scenario.workers.size());
  const auto p99 = each.begin() + static_cast<ptrdiff_t>(0.99 * static_cast<double>(each.size()));
  std::nth_element(each.begin(), p99, each.end());
  steady_state.p99_slowdown = *p99;
  return steady_state;
}

std::optional<double> time_lost(const Run& run, std::span<const Run* const> others) {
  const std::optional<SteadyState> together = compute_steady_state(run.scenario, run.bursts);
  if (!together || run.scenario.jobs.size() == 1) return {};
  double sum = 0;
  double workers = 0;
  for (JobId id = 0; id < run.scenario.jobs.size(); ++id) {
    if (!together->job_slowdowns[id]) continue;
    const Job& job = run.scenario.jobs[id];
    const auto lone = std::ranges::find_if(others, [&](const Run* other) { return is_run_alone(*other, job, run); });
    if (lone == others.end()) return {};
    const std::optional<SteadyState> alone = compute_steady_state((*lone)->scenario, (*lone)->bursts);
    if (!alone) return {};
    sum += alone->slowdown_from_iteration_5 * job.worker_count;
    workers += job.worker_count;
  }
  return together->slowdown_from_iteration_5 - sum / workers;
}

}  // namespace taketurns
