// The figures as programs read them: figures.json and bounds.csv.
#include <fmt/format.h>

#include <cmath>

#include "audit/figures.h"
#include "util/csv.h"
#include "workload/json_file.h"

namespace taketurns {
namespace {

double rounded(double figure) { return std::round(figure * 1e4) / 1e4; }
Json rounded(std::optional<double> figure) { return figure ? Json(rounded(*figure)) : Json(); }
Json or_null(std::optional<size_t> count) { return count ? Json(*count) : Json(); }

std::string bounds_csv(const Run& run, const Figures& figures) {
  std::string text = "job,iteration,status,slowdown,over_equal_share,over_replay,absent\n";
  for (size_t row = 0; row < run.bursts.size(); ++row) {
    const Burst& burst = run.bursts[row];
    const BurstFigures& judged = figures.bursts[row];
    const Job& job = run.scenario.jobs[burst.job];
    const char* unexcused = job.is_guest() ? "own_policy" : "judged";
    fmt::format_to(std::back_inserter(text), "{},{},{},{:.4f},{:.4f},{:.4f},{:.6f}\n", csv_field(job.name),
                   burst.iteration, judged.excused ? "excused" : unexcused, judged.slowdown, judged.over_equal_share(),
                   judged.over_replay(), to_seconds(judged.absence.length));
  }
  return text;
}

void add_slowdowns(Json& json, const WholeRun& whole_run, const std::optional<SteadyState>& steady_state) {
  if (steady_state) {
    json["slowdown"] = rounded(steady_state->slowdown);
    json["p99_slowdown"] = rounded(steady_state->p99_slowdown);
  }
  json["whole_run_slowdown"] = rounded(whole_run.all.slowdown());
  json["whole_run_worst_job_slowdown"] = rounded(whole_run.worst_job_slowdown());
}

}  // namespace

std::string slowdowns_json(const WholeRun& whole_run, const std::optional<SteadyState>& steady_state) {
  Json json;
  add_slowdowns(json, whole_run, steady_state);
  return json.dump(1) + "\n";
}

void write_figures(const std::filesystem::path& folder, const Run& run, const Figures& figures) {
  write_file(folder / "figures.json", to_json(figures));
  write_file(folder / "bounds.csv", bounds_csv(run, figures));
}

std::string to_json(const Figures& figures) {
  Json json = {{"record_faults", figures.record_faults}};
  add_slowdowns(json, figures.whole_run, figures.rhythm);
  if (const std::optional<SteadyState>& steady_state = figures.rhythm) {
    json["slowdown_from_iteration_5"] = rounded(steady_state->slowdown_from_iteration_5);
    json["collision_time"] = rounded(steady_state->collision_time);
    json["steady_after"] = or_null(steady_state->steady_after);
    json["settled_after"] = or_null(steady_state->settled_after());
    json["order_swaps"] = rounded(steady_state->order_swaps);
  }
  json["part_of_workers_in_slowdown"] = rounded(figures.rhythm ? figures.rhythm->part_of_workers : 0);
  const Bounds& bounds = figures.bounds;
  json["bursts_judged"] = bounds.judged;
  json["bursts_excused"] = bounds.excused;
  json["bursts_failed_without_cause"] = bounds.failed_without_cause;
  json["worst_over_equal_share"] = rounded(bounds.worst_over_equal_share);
  json["worst_over_replay"] = rounded(bounds.worst_over_replay);
  json["over_equal_share_bound"] = bounds.over_equal_share_bound;
  json["over_bound_within_absence"] = bounds.over_bound_within_absence;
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
