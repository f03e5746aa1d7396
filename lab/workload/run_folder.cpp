// Writes and reads the files of a run's folder.
#include <fmt/format.h>

#include <set>
#include <sstream>

#include "base/text.h"
#include "durable/digest.h"
#include "scenario/names.h"
#include "util/csv.h"
#include "workload/json_file.h"
#include "workload/record.h"

namespace taketurns {
namespace {

constexpr std::array<std::string_view, 3> kModes = {"sim", "software", "kernel"};
/// Each result's name, and how every release begins it.
constexpr std::pair<std::string_view, std::string_view> kResults[] = {
    {"law.txt", "steepness="},
    {"bounds.csv", "job,iteration,status,slowdown,"},
    {"bursts.csv", "job,iteration,step,compute_start,"},
    {"flows.csv", "job,source,target,start,end"},
    {"figures.json", "{\n \"record_faults\": "},
    {"host.json", "{\n \"run\": \""},
    {"links.csv", "time,link,utilization,queue,drops,"},
    {"report.html", R"(<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'; script-src)"},
};
/// The key in run.json for the checksum of the scenario.toml that the run wrote. It is null if the file is the user's.
constexpr const char* kWrittenScenario = "written_scenario";
/// The key for the size and checksum of the shared_text() that was played. Release 0.2 and earlier wrote none.
constexpr const char* kPlayedScenario = "played_scenario";
/// The key that says that each log gets a last line. Release 0.2 and earlier wrote none.
constexpr const char* kClosesLogs = "closes_logs";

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
    // Only the simulator holds workers up.
    if (mode != "sim") run.scenario.noise = {.clock_drift_ppm = run.scenario.noise.clock_drift_ppm};
    if (std::filesystem::exists(folder / "law.txt")) run.law = read_file(folder / "law.txt");
    return run;
  });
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

/// Whether this text, added to the end of a scenario, leaves its last table as it was.
bool is_only_events(const std::string& added) {
  std::istringstream lines(added);
  for (std::string line; std::getline(lines, line);) {
    if (!trimmed(line).empty() && !trimmed(line).starts_with('#')) return trimmed(line).starts_with("[[event]]");
  }
  return true;
}

/// The run.json of an earlier run in the folder, if there is one.
std::optional<Json> earlier_run(const std::filesystem::path& folder) {
  if (!std::filesystem::exists(folder / "run.json")) return std::nullopt;
  Json json = Json::parse(read_file(folder / "run.json"), nullptr, false);
  if (!json.contains("scenario") || !json.contains("random_starts")) refuse_to_overwrite(folder / "run.json");
  return json;
}

/// The results and logs that are in the folder. Throws unless an earlier run wrote them all.
std::vector<std::filesystem::path> earlier_files(const std::filesystem::path& folder, bool holds_run) {
  std::vector<std::filesystem::path> files;
  for (const auto& [name, start] : kResults) {
    require_replaceable(folder / name);
    if (std::filesystem::exists(folder / name)) files.push_back(folder / name);
  }
  if (std::filesystem::is_directory(folder / "logs")) {
    for (const auto& file : std::filesystem::directory_iterator(folder / "logs")) {
      if (!is_log(file.path())) continue;
      if (!holds_log(file.path())) refuse_to_overwrite(file.path());
      files.push_back(file.path());
    }
  }
  if (!holds_run && !files.empty()) refuse_to_overwrite(files.front());
  return files;
}

/// Whether the folder has a scenario.toml that the user wrote or changed. Earlier releases did not record theirs.
bool has_users_scenario(const std::filesystem::path& folder, const std::optional<Json>& earlier) {
  if (!std::filesystem::exists(folder / "scenario.toml")) return false;
  if (!earlier) return true;
  return earlier->contains(kWrittenScenario) &&
         earlier->at(kWrittenScenario) != crc_of(read_file(folder / "scenario.toml"));
}

/// So an earlier release's scenario.toml may be the user's, and is kept before this release records one as its own.
void keep_unrecorded_scenario(const std::filesystem::path& folder, const Json& earlier) {
  const std::filesystem::path file = folder / "scenario.toml";
  if (earlier.contains(kWrittenScenario) || !std::filesystem::exists(file)) return;
  const std::filesystem::path kept = folder / "earlier-scenario.toml";
  if (std::filesystem::exists(kept) && read_file(kept) != read_file(file)) refuse_to_overwrite(kept);
  write_file(kept, read_file(file));
}

/// What the folders of one run's hosts have in common.
Json shared_description(const std::filesystem::path& folder) {
  return from_json_file(folder / "run.json", [](Json json) {
    json.erase(kWrittenScenario);
    json.erase("scenario");  // Each host may have its own name for the file.
    return json;
  });
}

/// Moves the logs of one folder into the run, with their times corrected.
void add_logs(Run& run, HostPart& part, size_t index) {
  const bool closes_logs =
      from_json_file(part.folder / "run.json", [](const Json& json) { return json.value(kClosesLogs, false); });
  const LogEnd whole = closes_logs ? LogEnd::closed : LogEnd::whole_line;
  refuse_stray_logs(part.folder, run.scenario);
  for (WorkerId worker = 0; worker < run.logs.size(); ++worker) {
    WorkerLog log = read_log(part.folder, worker, part.ending == HostPart::Ending::lost ? LogEnd::anywhere : whole);
    if (log.empty()) continue;
    if (!run.logs[worker].empty()) {
      throw Error(ErrorCode::invalid_argument,
                  fmt::format("{} is not another part of the same run: it has a second log of {}", part.folder.string(),
                              run.scenario.workers[worker].name));
    }
    refuse_stray_entries(part.folder, run.scenario, worker, log);
    for (LogEntry& entry : log) entry.time += from_seconds(to_seconds(entry.time) * part.clock_drift);
    part.until = std::max(part.until, log.back().time);
    run.logs[worker] = std::move(log);
    run.part_indices[worker] = index;
  }
}

}  // namespace

void refuse_to_overwrite(const std::filesystem::path& file) {
  throw Error(
      ErrorCode::invalid_argument,
      fmt::format("{} is not from an earlier run, and would be overwritten. Choose another folder.", file.string()));
}

void require_replaceable(const std::filesystem::path& result) {
  for (const auto& [name, start] : kResults) {
    if (result.filename() == name && exists(result) && !begins_as(result, start)) refuse_to_overwrite(result);
  }
}

std::string shared_text(std::string_view scenario_text) {
  std::string text(trimmed(without_byte_order_mark(scenario_text)));
  std::erase(text, '\r');
  return text;
}

void begin_run_folder(const std::filesystem::path& folder, const Scenario& scenario, const std::string& mode) {
  make_folder(folder);
  const std::optional<Json> earlier = earlier_run(folder);
  const bool is_users = has_users_scenario(folder, earlier);
  if (is_users && read_file(folder / "scenario.toml") != scenario.text) refuse_to_overwrite(folder / "scenario.toml");
  if (earlier) keep_unrecorded_scenario(folder, *earlier);
  for (const std::filesystem::path& file : earlier_files(folder, earlier.has_value())) std::filesystem::remove(file);
  make_folder(folder / "logs");
  if (!is_users) write_file(folder / "scenario.toml", scenario.text);
  const std::string played = shared_text(scenario.text);
  const Json description = {{"scenario", scenario.name},
                            {"mode", mode},
                            {"policy", to_string(scenario.overrides.policy)},
                            {"seed", scenario.seed},
                            {"scale", scenario.scale},
                            {"random_starts", scenario.overrides.random_starts},
                            {"paths", scenario.overrides.paths},
                            {"untuned", scenario.overrides.untuned},
                            {kClosesLogs, true},
                            {kPlayedScenario, {{"size", played.size()}, {"checksum", crc_of(played)}}},
                            {kWrittenScenario, is_users ? Json() : Json(crc_of(scenario.text))}};
  write_file(folder / "run.json", description.dump(1, ' ', false, Json::error_handler_t::replace) + "\n");
}

bool begins_as_played(const std::filesystem::path& folder, const Scenario& scenario) {
  return from_json_file(folder / "run.json", [&](const Json& json) {
    if (!json.contains(kPlayedScenario)) return true;
    const Json& played = json.at(kPlayedScenario);
    const std::string text = shared_text(scenario.text);
    const size_t size = std::min(played.at("size").get<size_t>(), text.size());
    return played.at("checksum") == crc_of(text.substr(0, size)) && is_only_events(text.substr(size));
  });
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
  run.part_indices.resize(run.logs.size());
  std::string number;
  for (const std::filesystem::path& folder : folders) {
    const auto require_same = [&](bool is_same, const char* file) {
      if (is_same) return;
      throw Error(ErrorCode::invalid_argument, fmt::format("{} and {} are not parts of one run: their {} differ",
                                                           folders.front().string(), folder.string(), file));
    };
    require_same(shared_text(read_file(folder / "scenario.toml")) == shared_text(run.scenario.text), "scenario.toml");
    require_same(shared_description(folder) == shared_description(folders.front()), "run.json");
    const HostPart::Ending unrecorded = run.mode == "sim" ? HostPart::Ending::complete : HostPart::Ending::lost;
    HostPart part = read_host_part(folder).value_or(HostPart{.folder = folder, .ending = unrecorded});
    if (number.empty()) number = part.run;
    require_same(part.run.empty() || part.run == number, "numbers in host.json");
    add_logs(run, part, run.parts.size());
    if (run.mode != "sim") run.parts.push_back(std::move(part));
  }
  run.bursts = make_record(run.scenario, run.logs);
  if (const std::optional<Duration> stop = run.stopped_at()) {
    std::erase_if(run.bursts, [&](const Burst& burst) { return burst.end > *stop; });
  }
  return run;
}

Run load_whole_run(std::span<const std::filesystem::path> folders) {
  Run run = load_run(folders);
  if (const auto part = std::ranges::find(run.parts, true, &HostPart::has_lost_logs); part != run.parts.end()) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("{} lacks the beginning of its logs, since its host rejoined the run without that folder",
                            part->folder.string()));
  }
  for (WorkerId worker = 0; worker < run.logs.size(); ++worker) {
    if (!run.logs[worker].empty() || run.scenario.is_dead({true, worker}, {})) continue;
    throw Error(ErrorCode::invalid_argument,
                fmt::format("{} has no log of worker {}. For a run on several hosts, name all their folders.",
                            folders.front().string(), run.scenario.workers[worker].name));
  }
  std::set<std::filesystem::path> named;
  size_t hosts = 0;
  for (const HostPart& part : run.parts) {
    named.insert(std::filesystem::canonical(part.folder));
    hosts = std::max(hosts, part.hosts);
  }
  if (named.size() < hosts) {
    throw Error(
        ErrorCode::invalid_argument,
        fmt::format("{} is part of a run on {} hosts. Name all their folders, also of those that had only switches.",
                    folders.front().string(), hosts));
  }
  return run;
}

}  // namespace taketurns
