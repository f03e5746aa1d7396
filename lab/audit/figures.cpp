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
  const Duration latest_start =
      burst.compute_start + job.steps[burst.step].compute + 6 * (job.jitter + job.skew) + 2 * scenario.buffer;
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

double rounded(double figure) { return std::round(figure * 1e4) / 1e4; }

}  // namespace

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
  Json& jobs = json["job_slowdowns"] = Json::object();
  for (JobId id = 0; figures.rhythm && id < figures.job_names.size(); ++id) {
    if (const auto slowdown = figures.rhythm->job_slowdowns[id]) jobs[figures.job_names[id]] = rounded(*slowdown);
  }
  return json.dump(1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace taketurns
