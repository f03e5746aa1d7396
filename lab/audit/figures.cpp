#include "audit/figures.h"

#include <algorithm>
#include <cmath>

#include "audit/fair_share.h"
#include "audit/outages.h"
#include "audit/record_faults.h"
#include "workload/json_file.h"

namespace taketurns {
namespace {

constexpr size_t kFaultsListed = 10;

Duration time_taken(const Scenario& scenario, const Burst& burst) {
  const Job& job = scenario.jobs[burst.job];
  const Duration compute = job.steps[burst.step].compute + 6 * (job.jitter + job.skew);
  const Duration latest_start = burst.compute_start + compute + drift_over(scenario, compute) + 2 * scenario.buffer;
  return burst.end - std::min(burst.start, latest_start) - scenario.buffer;
}

/// The worst is negative if every burst took under one buffer time, so the first must replace the zero.
void keep_worst(double& worst, double ratio, size_t before) { worst = before == 0 ? ratio : std::max(worst, ratio); }

void count(const Job& job, const Burst& burst, const BurstFigures& figures, Bounds& bounds) {
  if (figures.excused) {
    ++bounds.excused;
    return;
  }
  bounds.failed_without_cause += !burst.ok;
  if (job.has_own_policy) {
    keep_worst(bounds.own_policy_worst_over_equal_share, figures.over_equal_share(), bounds.with_own_policy++);
    return;
  }
  keep_worst(bounds.worst_over_equal_share, figures.over_equal_share(), bounds.judged);
  keep_worst(bounds.worst_over_replay, figures.over_replay(), bounds.judged);
  ++bounds.judged;
  bounds.over_equal_share_bound += figures.over_equal_share() > kShareBound;
  bounds.over_replay_bound += figures.over_replay() > kShareBound;
}

WholeRun measure_whole_run(const Scenario& scenario, const Record& record, std::span<const BurstFigures> figures) {
  WholeRun whole_run{.jobs = std::vector<WorkerTime>(scenario.jobs.size())};
  for (size_t row = 0; row < record.size(); ++row) {
    const Burst& burst = record[row];
    const bool is_warm = row >= kWarmUpIterations && record[row - kWarmUpIterations].job == burst.job;
    if (!is_warm || figures[row].excused) continue;
    const Job& job = scenario.jobs[burst.job];
    for (WorkerTime* sum : {&whole_run.all, &whole_run.jobs[burst.job]}) {
      sum->taken_seconds += job.worker_count * to_seconds(burst.end - burst.compute_start);
      sum->alone_seconds += job.worker_count * to_seconds(job.steps[burst.step].compute + job.steps[burst.step].solo);
    }
  }
  return whole_run;
}

double rounded(double figure) { return std::round(figure * 1e4) / 1e4; }
Json rounded(std::optional<double> figure) { return figure ? Json(rounded(*figure)) : Json(); }

}  // namespace

std::optional<double> WholeRun::worst_job_slowdown() const {
  std::optional<double> worst;
  for (const WorkerTime& job : jobs) worst = std::max(worst, job.slowdown());
  return worst;
}

std::string describe_left_out(const Scenario& scenario, const Figures& figures) {
  constexpr size_t kMaxNamed = 6;
  std::vector<const Job*> jobs;
  size_t workers = 0;
  for (JobId id = 0; id < scenario.jobs.size(); ++id) {
    if (figures.is_in_steady_state(id)) continue;
    jobs.push_back(&scenario.jobs[id]);
    workers += jobs.back()->worker_count;
  }
  if (jobs.empty()) return {};
  std::ranges::stable_sort(jobs, std::greater(), &Job::worker_count);
  std::string names = jobs.front()->name;
  for (size_t index = 1; index < std::min(jobs.size(), kMaxNamed); ++index) names += ", " + jobs[index]->name;
  if (jobs.size() > kMaxNamed) names += fmt::format(" and {} more", jobs.size() - kMaxNamed);
  return fmt::format(
      "The steady state leaves out {} of {} workers, whose jobs have under ten iterations after the last start, stop "
      "or "
      "event: {}.",
      workers, scenario.workers.size(), names);
}

Figures compute_figures(const Scenario& scenario, const Record& record) {
  Figures figures{.rhythm = compute_rhythm(scenario, record)};
  for (JobId id = 0; id < scenario.jobs.size(); ++id) {
    figures.job_names.push_back(scenario.jobs[id].name);
    const Outages outages(scenario, scenario.jobs[id]);
    for (const Burst& burst : bursts_of(record, id)) {
      figures.bursts.push_back({.excused = outages.excuse(burst),
                                .slowdown = slowdown_of(scenario.jobs[id], {&burst, 1}),
                                .took = time_taken(scenario, burst)});
    }
  }
  figures.whole_run = measure_whole_run(scenario, record, figures.bursts);
  work_out_fair_shares(scenario, record, figures.bursts);
  for (size_t row = 0; row < record.size(); ++row) {
    count(scenario.jobs[record[row].job], record[row], figures.bursts[row], figures.bounds);
  }
  figures.record_faults = find_record_faults(scenario, record, figures.bursts);
  figures.record_faults.resize(std::min(figures.record_faults.size(), kFaultsListed));
  return figures;
}

std::string to_json(const Figures& figures) {
  Json json = {{"record_faults", figures.record_faults}};
  if (const std::optional<Rhythm>& rhythm = figures.rhythm) {
    json["slowdown"] = rounded(rhythm->slowdown);
    json["slowdown_from_iteration_5"] = rounded(rhythm->slowdown_from_iteration_5);
    json["p99_slowdown"] = rounded(rhythm->p99_slowdown);
    json["settled_after"] = rhythm->settled_after ? Json(*rhythm->settled_after) : Json();
    json["order_swaps"] = rounded(rhythm->order_swaps);
  }
  json["part_of_workers_in_slowdown"] = rounded(figures.rhythm ? figures.rhythm->part_of_workers : 0);
  json["whole_run_slowdown"] = rounded(figures.whole_run.all.slowdown());
  json["whole_run_worst_job_slowdown"] = rounded(figures.whole_run.worst_job_slowdown());
  const Bounds& bounds = figures.bounds;
  json["bursts_judged"] = bounds.judged;
  json["bursts_excused"] = bounds.excused;
  json["bursts_failed_without_cause"] = bounds.failed_without_cause;
  json["worst_over_equal_share"] = rounded(bounds.worst_over_equal_share);
  json["worst_over_replay"] = rounded(bounds.worst_over_replay);
  json["over_equal_share_bound"] = bounds.over_equal_share_bound;
  json["over_replay_bound"] = bounds.over_replay_bound;
  json["own_policy_worst_over_equal_share"] = rounded(bounds.own_policy_worst_over_equal_share);
  json["worst_job_slowdown"] = figures.rhythm ? Json(rounded(figures.rhythm->worst_job_slowdown)) : Json();
  json["job_slowdowns"] = Json::object();
  json["whole_run_job_slowdowns"] = Json::object();
  json["jobs_left_out_of_slowdown"] = Json::array();
  for (JobId id = 0; id < figures.job_names.size(); ++id) {
    const std::string& name = figures.job_names[id];
    json["whole_run_job_slowdowns"][name] = rounded(figures.whole_run.jobs[id].slowdown());
    if (figures.rhythm && figures.is_in_steady_state(id)) {
      json["job_slowdowns"][name] = rounded(figures.rhythm->job_slowdowns[id]);
    } else {
      json["jobs_left_out_of_slowdown"].push_back(name);
    }
  }
  return json.dump(1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace taketurns
