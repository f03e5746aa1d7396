// A run's folder: scenario.toml, run.json, logs/ and bursts.csv.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "scenario/scenario.h"
#include "workload/host_part.h"
#include "workload/log.h"

namespace taketurns {

/// A row of bursts.csv.
struct Burst {
  JobId job = 0;
  uint64_t iteration = 0;
  uint32_t step = 0;
  Duration compute_start{};
  Duration start{};
  Duration end{};
  bool ok = true;
  uint32_t generation = 0;  ///< How often the job has lost its history so far.
};

/// By job, then by iteration.
using Record = std::vector<Burst>;

Record make_record(const Scenario& scenario, const Logs& logs);
std::span<const Burst> bursts_of(const Record& record, JobId job);

/// A row of flows.csv: one time that a worker handed a flow's part of a burst to the transport.
struct HandOver {
  JobId job = 0;
  uint32_t flow = 0;  ///< Its place among the job's.
  Duration start{};
  Duration end{};
};

/// By job, then by flow, then in order of time.
using FlowRecord = std::vector<HandOver>;

FlowRecord make_flow_record(const Scenario& scenario, const Logs& logs, const Record& record);

struct Run {
  Scenario scenario;
  std::string mode;  ///< How it was played: "sim", "software" or "kernel".
  Logs logs;
  Record bursts;
  std::string law;  ///< What `sim --law` changed, if anything.
  /// One for each folder of a real run.
  std::vector<HostPart> parts;
  /// By WorkerId, the index of the part that holds its log. Empty if there are no parts.
  std::vector<std::optional<size_t>> part_indices;

  const HostPart* part_of(WorkerId worker) const {
    return parts.empty() || !part_indices[worker] ? nullptr : &parts[*part_indices[worker]];
  }
  /// If no host played the run to its end, the time until which all of them played.
  std::optional<Duration> stopped_at() const;
};

std::string bursts_csv(const Run& run);
std::string flows_csv(const Run& run);

/// The hosts of one run may have copies of its scenario that were saved by different editors, but agree in this.
std::string shared_text(std::string_view scenario_text);

// All of these throw Error(storage), or Error(invalid_argument) for a folder that does not hold a run.

/// Before a run: makes the folder, removes an earlier run's record and logs, and writes scenario.toml and run.json.
void begin_run_folder(const std::filesystem::path& folder, const Scenario& scenario, const std::string& mode);
/// Whether `scenario`, as loaded from the folder, is what was played there, with at most some events added at its end.
bool begins_as_played(const std::filesystem::path& folder, const Scenario& scenario);
/// After it: writes bursts.csv and flows.csv.
void write_record(const std::filesystem::path& folder, const Run& run);

/// Reads the scenario and the logs, and makes the record from them. Several folders are the parts that the hosts of one
/// run wrote. The times in a folder whose host.json gives a `clock_drift` are multiplied by one plus that. The
/// record of a run that was stopped has only the bursts that were over by then.
Run load_run(std::span<const std::filesystem::path> folders);
inline Run load_run(const std::filesystem::path& folder) { return load_run({&folder, 1}); }
/// Also refuses a run with some worker's log missing, for which a judge would blame the transport.
Run load_whole_run(std::span<const std::filesystem::path> folders);

/// Throws the error for a file that has the name of a result, but may be the user's.
[[noreturn]] void refuse_to_overwrite(const std::filesystem::path& file);

/// Throws that error if a file has the name of one of a run's results, but does not begin as that does.
void require_replaceable(const std::filesystem::path& result);

}  // namespace taketurns
