// `taketurns compare`: the same scenario with nobody, some jobs and everybody adopting a policy.
#include <fmt/core.h>
#include <fnmatch.h>

#include <future>

#include "audit/figures.h"
#include "cli/commands.h"
#include "cli/report_commands.h"
#include "cli/scenario_options.h"
#include "launch/demand.h"
#include "scenario/adoption.h"
#include "sim/player.h"
#include "workload/files.h"

namespace taketurns {
namespace {

struct CompareOptions : ScenarioOptions {
  std::filesystem::path out;
  std::vector<std::string> adopters;
};

/// The widest of the jobs that are free to adopt, as many as fit into half the workers of those. That is at least one
/// job if there are two, since the narrowest fits.
std::set<JobId> widest_jobs(const Scenario& scenario) {
  std::vector<JobId> free;
  size_t workers = 0;
  for (JobId id = 0; id < scenario.jobs.size(); ++id) {
    if (scenario.jobs[id].has_own_policy) continue;
    free.push_back(id);
    workers += scenario.jobs[id].worker_count;
  }
  std::ranges::stable_sort(free, std::greater(), [&](JobId id) { return scenario.jobs[id].worker_count; });
  std::set<JobId> chosen;
  size_t taken = 0;
  for (const JobId id : free) {
    if (2 * (taken + scenario.jobs[id].worker_count) > workers) continue;
    chosen.insert(id);
    taken += scenario.jobs[id].worker_count;
  }
  return chosen;
}

std::set<JobId> named_jobs(const Scenario& scenario, const std::vector<std::string>& patterns) {
  std::set<JobId> chosen;
  for (const std::string& pattern : patterns) {
    bool is_matched = false;
    for (JobId id = 0; id < scenario.jobs.size(); ++id) {
      const Job& job = scenario.jobs[id];
      const bool matches = job.name == pattern || fnmatch(pattern.c_str(), job.name.c_str(), FNM_CASEFOLD) == 0;
      if (!matches || job.has_own_policy) continue;
      chosen.insert(id);
      is_matched = true;
    }
    if (is_matched) continue;
    throw CLI::ValidationError("--adopters",
                               fmt::format("\"{}\" matches no job that is without a policy of its own", pattern));
  }
  return chosen;
}

void simulate_into(const std::filesystem::path& folder, const Scenario& scenario) {
  const auto threads = static_cast<size_t>(std::max(1.0, Machine::here().cores / 3));
  const sim::Playback playback = sim::play(scenario, {.threads = threads});
  write_logs(folder, playback.run.logs);
  write_link_samples(folder, scenario, playback.link_samples);
  write_record(folder, playback.run);
  write_figures(folder, playback.run, compute_figures(playback.run));
}

void run_compare(const CompareOptions& options) {
  if (options.overrides.policy == LabPolicy::fair) {
    throw CLI::ValidationError("--policy", "it names what the jobs adopt in place of fair");
  }
  const Scenario everybody = options.load();
  sim::check_playable(everybody);
  Overrides fair = options.overrides;
  fair.policy = LabPolicy::fair;
  const std::set<JobId> adopters =
      options.adopters.empty() ? widest_jobs(everybody) : named_jobs(everybody, options.adopters);

  std::vector<std::pair<std::string_view, Scenario>> cases{{"everybody", everybody}};
  if (!adopters.empty()) cases.emplace_back("some", with_adopters(everybody, adopters));
  cases.emplace_back("nobody", parse_scenario(everybody.text, options.file, fair));
  ReportOptions report;
  std::vector<Descriptor> locks;
  for (const auto& [name, scenario] : cases) {
    locks.push_back(lock_folder(report.folders.emplace_back(options.out / name)));
    begin_run_folder(report.folders.back(), scenario, "sim");
  }
  std::vector<std::future<void>> plays;
  plays.reserve(cases.size());
  for (const auto& [name, scenario] : cases) {
    plays.push_back(std::async(std::launch::async, simulate_into, options.out / name, std::cref(scenario)));
  }
  for (std::future<void>& play : plays) play.get();
  run_report(report);
}

}  // namespace

void add_compare_command(CLI::App& program) {
  const auto options = std::make_shared<CompareOptions>();
  CLI::App& command =
      *program.add_subcommand("compare", "Simulate nobody, some jobs and everybody adopting it, and report");
  options->add_to(command);
  command.add_option("--out", options->out, "The folder for the three runs' folders")->required()->type_name("DIR");
  command
      .add_option("--adopters", options->adopters,
                  "The jobs that adopt it first, by name or by a pattern such as 'gpt*'. By default the widest, up to "
                  "half the workers")
      ->type_name("JOB");
  command.callback([options] { run_compare(*options); });
}

}  // namespace taketurns
