// Turns the workers' logs into flows.csv.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/csv.h"
#include "workload/files.h"
#include "workload/record.h"

namespace taketurns {
namespace {

using Ends = std::pair<uint32_t, uint32_t>;  // The ranks of a flow's source and target.

/// Each hand-over and each arrival of one flow's part of a burst, in order of time.
std::map<Ends, std::vector<const LogEntry*>> entries_by_flow(const Job& job, const Logs& logs) {
  std::map<Ends, std::vector<const LogEntry*>> flows;
  for (uint32_t rank = 0; rank < job.worker_count; ++rank) {
    for (const LogEntry& entry : logs[job.first_worker + rank]) {
      if (entry.kind == LogKind::sent) flows[{rank, entry.peer}].push_back(&entry);
      if (entry.kind == LogKind::held) flows[{entry.peer, rank}].push_back(&entry);
    }
  }
  for (auto& [ends, entries] : flows) {
    std::ranges::stable_sort(entries, {}, [](const LogEntry* entry) { return std::pair(entry->time, entry->kind); });
  }
  return flows;
}

}  // namespace

void write_flows(const std::filesystem::path& folder, const Run& run) {
  std::string text = "job,source,target,start,end\n";
  for (JobId id = 0; id < run.scenario.jobs.size(); ++id) {
    const Job& job = run.scenario.jobs[id];
    const std::span<const Burst> bursts = bursts_of(run.bursts, id);
    for (const auto& [ends, entries] : entries_by_flow(job, run.logs)) {
      for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
        const LogEntry& sent = **entry;
        const auto burst = std::ranges::upper_bound(bursts, sent.time, {}, &Burst::end);
        if (sent.kind != LogKind::sent || burst == bursts.end()) continue;
        // It ends when it is held or handed over again, or else with the iteration in which it began.
        const auto next = std::find_if(entry + 1, entries.end(), [&](const LogEntry* later) {
          return later->kind == LogKind::sent ||
                 (later->generation == sent.generation && later->iteration == sent.iteration);
        });
        const Duration end = next == entries.end() ? burst->end : std::min((*next)->time, burst->end);
        fmt::format_to(std::back_inserter(text), "{},{},{},{:.9f},{:.9f}\n", csv_field(job.name), ends.first,
                       ends.second, to_seconds(sent.time), to_seconds(end));
      }
    }
  }
  write_file(folder / "flows.csv", text);
}

}  // namespace taketurns
