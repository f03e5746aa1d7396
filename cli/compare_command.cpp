// `taketurns compare`: the same scenario with nobody, some jobs and everybody adopting a policy, and under TCP.
#include <fmt/core.h>
#include <fnmatch.h>
#include <unistd.h>

#include <atomic>
#include <future>

#include "audit/figures.h"
#include "central/central_order.h"
#include "cli/commands.h"
#include "cli/report_commands.h"
#include "cli/scenario_options.h"
#include "launch/demand.h"
#include "report/estimate.h"
#include "scenario/adoption.h"
#include "sim/player.h"
#include "workload/files.h"

namespace taketurns {
namespace {

struct CompareOptions : ScenarioOptions {
  std::filesystem::path out;
  std::vector<std::string> adopters;
  int connections = 4;
  size_t seeds = 5;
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

/// Returns the whole-run slowdown, or zero if there is none. It keeps the run only if it is given a folder.
double simulate(const Scenario& scenario, size_t threads, const std::filesystem::path& folder = {}) {
  const sim::Playback playback = sim::play(scenario, {.threads = threads});
  const Figures figures = compute_figures(playback.run);
  if (!folder.empty()) {
    write_logs(folder, playback.run.logs);
    write_link_samples(folder, scenario, playback.link_samples);
    write_record(folder, playback.run);
    write_figures(folder, playback.run, figures);
  }
  return figures.whole_run.all.slowdown().value_or(0);
}

/// It is told how many threads it may use.
using Task = std::function<void(size_t threads)>;

void run_on_all_cores(const std::vector<Task>& tasks) {
  const auto cores = static_cast<size_t>(std::max(1.0, Machine::here().cores));
  std::atomic<size_t> next = 0;
  std::vector<std::future<void>> runners(std::min(cores, tasks.size()));
  for (std::future<void>& runner : runners) {
    runner = std::async(std::launch::async, [&, threads = cores / runners.size()] {
      for (size_t index = next++; index < tasks.size(); index = next++) {
        if (isatty(STDERR_FILENO) != 0) print_diagnostic("run {} of {}\r", index + 1, tasks.size());
        tasks[index](threads);
      }
    });
  }
  for (std::future<void>& runner : runners) runner.get();
}

struct Case {
  std::string_view name;
  Scenario scenario;
  double Slowdowns::*figure = nullptr;  // A case without one is played with the first seed only.
};

Scenario with_later_seed(const Scenario& scenario, const std::filesystem::path& file, size_t later) {
  Overrides overrides = scenario.overrides;
  overrides.seed = scenario.seed + later;
  return parse_scenario(scenario.text, file, overrides);
}

/// Each case's first seed goes into its folder.
GainEstimate play_cases(const std::vector<Case>& cases, const CompareOptions& options) {
  GainEstimate estimate{options.connections, std::vector<Slowdowns>(options.seeds)};
  std::vector<Task> tasks;
  for (size_t index = 0; index < options.seeds; ++index) {
    for (const Case& each : cases) {
      if (index > 0 && each.figure == nullptr) continue;
      tasks.emplace_back([&, index](size_t threads) {
        const double slowdown = index == 0 ? simulate(each.scenario, threads, options.out / each.name)
                                           : simulate(with_later_seed(each.scenario, options.file, index), threads);
        if (each.figure != nullptr) estimate.seeds[index].*each.figure = slowdown;
      });
    }
    tasks.emplace_back([&, index](size_t /*threads*/) {
      const Scenario scenario = with_later_seed(cases.front().scenario, options.file, index);
      if (central::is_playable(scenario))
        estimate.seeds[index].central = central::best_order(scenario).whole_run.all.slowdown().value_or(0);
    });
  }
  run_on_all_cores(tasks);
  std::erase_if(estimate.seeds, [](const Slowdowns& seed) {
    return std::min({seed.tcp, seed.fair, seed.adopted}) == 0;
  });
  return estimate;
}

void run_compare(const CompareOptions& options) {
  if (options.out.empty()) throw CLI::ValidationError("--out", "it must name a folder");
  if (options.overrides.policy == LabPolicy::fair) {
    throw CLI::ValidationError("--policy", "it names what the jobs adopt in place of fair");
  }
  const Scenario everybody = options.load();
  sim::check_playable(everybody);
  const auto fixed = static_cast<size_t>(std::ranges::count_if(everybody.jobs, &Job::has_own_policy));
  if (fixed == everybody.jobs.size()) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("every job of {} has a policy of its own, so none is left to adopt one", everybody.name));
  }
  Overrides fair = options.overrides;
  fair.policy = LabPolicy::fair;
  Overrides tcp = options.overrides;
  tcp.policy = LabPolicy::tcp_cubic;
  tcp.paths = options.connections;
  const std::set<JobId> adopters =
      options.adopters.empty() ? widest_jobs(everybody) : named_jobs(everybody, options.adopters);

  std::vector<Case> cases{{"everybody", everybody, &Slowdowns::adopted}};
  if (!adopters.empty()) cases.push_back({"some", with_adopters(everybody, adopters)});
  cases.push_back({"nobody", parse_scenario(everybody.text, options.file, fair), &Slowdowns::fair});
  ReportOptions report;
  for (const Case& each : cases) report.folders.push_back(options.out / each.name);
  cases.push_back({"today", parse_scenario(everybody.text, options.file, tcp), &Slowdowns::tcp});
  const std::filesystem::path estimate_file = options.out / "estimate.json";
  if (exists(symlink_status(estimate_file)) &&
      !(is_regular_file(estimate_file) && is_estimate_json(read_file(estimate_file))))
    refuse_to_overwrite(estimate_file);
  std::vector<Descriptor> locks;
  for (const Case& each : cases) {
    locks.push_back(lock_folder(options.out / each.name));
    begin_run_folder(options.out / each.name, each.scenario, "sim");
  }
  std::filesystem::remove(estimate_file);
  const GainEstimate estimate = play_cases(cases, options);
  run_report(report);
  write_file(estimate_file, estimate_json(estimate));
  fmt::print("\n{}", describe(estimate, everybody));
  if (fixed > 0) fmt::print("In every row, {} of the {} jobs kept their own policy.\n", fixed, everybody.jobs.size());
}

}  // namespace

void add_compare_command(CLI::App& program) {
  const auto options = std::make_shared<CompareOptions>();
  CLI::App& command =
      *program.add_subcommand("compare", "Estimate the gain over TCP and fair sharing, and show who pays");
  options->add_to(command);
  command.add_option("--out", options->out, "The folder for the runs' folders")->required()->type_name("DIR");
  command
      .add_option("--adopters", options->adopters,
                  "The jobs that adopt it first, by name or by a pattern such as 'gpt*'. By default the widest, up to "
                  "half the workers")
      ->type_name("JOB");
  command.add_option("--connections", options->connections, "The TCP connections that each flow has today (default 4)")
      ->transform(decimal())
      ->check(CLI::Range(1, kMaxPaths));
  command.add_option("--seeds", options->seeds, "How many seeds to play, counting up from the scenario's (default 5)")
      ->transform(decimal())
      ->check(CLI::Range(1, 1000));
  command.callback([options] { run_compare(*options); });
}

}  // namespace taketurns
