// Writes and reads the files of a run's folder.
#include <fmt/format.h>

#include <set>

#include "scenario/names.h"
#include "util/csv.h"
#include "workload/json_file.h"
#include "workload/record.h"

namespace taketurns {
namespace {

constexpr std::array<std::string_view, 3> kModes = {"sim", "software", "kernel"};
constexpr std::array kResults = {"law.txt",      "bounds.csv", "bursts.csv", "flows.csv",
                                 "figures.json", "host.json",  "links.csv",  "report.html"};

Run read_description(const std::filesystem::path& folder) {
  if (!std::filesystem::exists(folder / "run.json")) {
    throw Error(ErrorCode::invalid_argument, fmt::format("{} holds no run: it has no run.json", folder.string()));
  }
  return from_json_file(folder / "run.json", [&](const Json& json) {
    const Overrides overrides{.policy = parse_lab_policy(json.at("policy").get<std::string>()),
                              .seed = json.at("seed").get<uint64_t>(),
                              .scale = json.at("scale").get<double>(),
                              .random_starts = json.at("random_starts").get<bool>(),
                              .paths = json.value("paths", 0),
                              .untuned = json.value("untuned", false)};
    const std::string_view mode = kModes.at(choose_name(json.at("mode").get<std::string>(), kModes));
    Run run{.scenario = load_scenario(folder / "scenario.toml", overrides), .mode = std::string(mode)};
    run.scenario.name = json.at("scenario").get<std::string>();
    return run;
  });
}

double clock_drift(const std::filesystem::path& folder) {
  if (!std::filesystem::exists(folder / "host.json")) return 0;
  const double drift =
      from_json_file(folder / "host.json", [](const Json& json) { return json.value("clock_drift", 0.0); });
  if (std::abs(drift) < 1) return drift;
  throw Error(ErrorCode::invalid_argument,
              fmt::format("{}: clock_drift must be between -1 and 1", (folder / "host.json").string()));
}

bool is_log(const std::filesystem::path& file) {
  return file.filename().string().starts_with("worker-") && file.extension() == ".csv";
}

/// No check would look at the log of a worker that the scenario lacks.
void refuse_stray_logs(const std::filesystem::path& folder, const Scenario& scenario) {
  if (!std::filesystem::exists(folder / "logs")) return;
  std::set<std::filesystem::path> logs;
  for (const auto& file : std::filesystem::directory_iterator(folder / "logs")) {
    if (is_log(file.path())) logs.insert(file.path());
  }
  for (WorkerId worker = 0; worker < scenario.workers.size(); ++worker) logs.erase(log_path(folder, worker));
  if (logs.empty()) return;
  throw Error(ErrorCode::invalid_argument, fmt::format("{} is the log of none of the scenario's {} workers",
                                                       logs.begin()->string(), scenario.workers.size()));
}

/// No check would look at an entry about a flow that the job lacks.
void refuse_stray_entries(const std::filesystem::path& folder, const Scenario& scenario, WorkerId id,
                          const WorkerLog& log) {
  const Worker& worker = scenario.workers[id];
  std::set<uint32_t> targets;
  std::set<uint32_t> sources;
  for (const Flow& flow : scenario.jobs[worker.job].flows) {
    if (flow.source == worker.rank) targets.insert(flow.target);
    if (flow.target == worker.rank) sources.insert(flow.source);
  }
  for (const LogEntry& entry : log) {
    const bool is_sender = entry.kind < LogKind::receiver_opened;
    if (entry.kind < LogKind::sender_opened || (is_sender ? targets : sources).contains(entry.peer)) continue;
    throw Error(ErrorCode::invalid_argument,
                fmt::format("{}: the line that begins with {} is about a flow {} rank {}, which {} does not have",
                            log_path(folder, id).string(), entry.time.count(), is_sender ? "to" : "from", entry.peer,
                            worker.name));
  }
}

/// A folder with our run.json is ours. In any other, a file with one of our names is the user's.
void refuse_to_overwrite_others(const std::filesystem::path& folder, const Scenario& scenario) {
  const auto refuse_if_present = [&](const char* file) {
    if (!std::filesystem::exists(folder / file)) return;
    throw Error(ErrorCode::invalid_argument, fmt::format("{} is not from an earlier run, and would be overwritten. "
                                                         "Choose another folder.",
                                                         (folder / file).string()));
  };
  if (std::filesystem::exists(folder / "run.json")) {
    const Json json = Json::parse(read_file(folder / "run.json"), nullptr, false);
    if (json.contains("scenario") && json.contains("random_starts")) return;
  }
  refuse_if_present("run.json");
  for (const char* file : kResults) refuse_if_present(file);
  if (std::filesystem::exists(folder / "scenario.toml") && read_file(folder / "scenario.toml") != scenario.text) {
    refuse_if_present("scenario.toml");
  }
}

}  // namespace

void begin_run_folder(const std::filesystem::path& folder, const Scenario& scenario, const std::string& mode) {
  make_folder(folder);
  refuse_to_overwrite_others(folder, scenario);
  for (const char* earlier : kResults) std::filesystem::remove(folder / earlier);
  // The folder may be one that the user keeps other things in, so only our own logs go.
  make_folder(folder / "logs");
  for (const auto& file : std::filesystem::directory_iterator(folder / "logs")) {
    if (is_log(file.path())) std::filesystem::remove(file.path());
  }
  write_file(folder / "scenario.toml", scenario.text);
  const Json description = {{"scenario", scenario.name},
                            {"mode", mode},
                            {"policy", to_string(scenario.overrides.policy)},
                            {"seed", scenario.seed},
                            {"scale", scenario.scale},
                            {"random_starts", scenario.overrides.random_starts},
                            {"paths", scenario.overrides.paths},
                            {"untuned", scenario.overrides.untuned}};
  write_file(folder / "run.json", description.dump(1, ' ', false, Json::error_handler_t::replace) + "\n");
}

std::string bursts_csv(const Run& run) {
  const Scenario& scenario = run.scenario;
  std::string text = "job,iteration,step,compute_start,burst_start,burst_end,outcome,generation,alone\n";
  for (const Burst& burst : run.bursts) {
    const Step& step = scenario.jobs[burst.job].steps[burst.step];
    fmt::format_to(std::back_inserter(text), "{},{},{},{:.9f},{:.9f},{:.9f},{},{},{:.9f}\n",
                   csv_field(scenario.jobs[burst.job].name), burst.iteration, burst.step,
                   to_seconds(burst.compute_start), to_seconds(burst.start), to_seconds(burst.end),
                   burst.ok ? "ok" : "failed", burst.generation, to_seconds(step.compute + step.solo));
  }
  return text;
}

void write_record(const std::filesystem::path& folder, const Run& run) {
  write_file(folder / "bursts.csv", bursts_csv(run));
  write_file(folder / "flows.csv", flows_csv(run));
}

Run load_run(std::span<const std::filesystem::path> folders) {
  if (folders.empty()) throw Error(ErrorCode::invalid_argument, "no run folder was given");
  Run run = read_description(folders.front());
  run.logs.resize(run.scenario.workers.size());
  for (const std::filesystem::path& folder : folders) {
    for (const char* file : {"scenario.toml", "run.json"}) {
      if (read_file(folder / file) == read_file(folders.front() / file)) continue;
      throw Error(ErrorCode::invalid_argument, fmt::format("{} and {} are not parts of one run: their {} differ",
                                                           folders.front().string(), folder.string(), file));
    }
    const double drift = clock_drift(folder);
    refuse_stray_logs(folder, run.scenario);
    for (WorkerId worker = 0; worker < run.logs.size(); ++worker) {
      WorkerLog log = read_log(folder, worker);
      if (log.empty()) continue;
      if (!run.logs[worker].empty()) {
        throw Error(ErrorCode::invalid_argument,
                    fmt::format("{} is not another part of the same run: it has a second log of {}", folder.string(),
                                run.scenario.workers[worker].name));
      }
      refuse_stray_entries(folder, run.scenario, worker, log);
      for (LogEntry& entry : log) entry.time += from_seconds(to_seconds(entry.time) * drift);
      run.logs[worker] = std::move(log);
    }
  }
  run.bursts = make_record(run.scenario, run.logs);
  return run;
}

Run load_whole_run(std::span<const std::filesystem::path> folders) {
  Run run = load_run(folders);
  for (WorkerId worker = 0; worker < run.logs.size(); ++worker) {
    if (!run.logs[worker].empty() || run.scenario.is_dead({true, worker}, {})) continue;
    throw Error(ErrorCode::invalid_argument,
                fmt::format("{} has no log of worker {}. For a run on several hosts, name all their folders.",
                            folders.front().string(), run.scenario.workers[worker].name));
  }
  return run;
}

}  // namespace taketurns
