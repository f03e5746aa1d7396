// Turns the workers' logs into flows.csv.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "util/csv.h"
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

/// By the clocks of two hosts, a job that never pauses may seem to hand over just before its last burst has ended.
Duration earliest_next_hand_over(const Burst& burst) {
  constexpr Duration kClockError = std::chrono::milliseconds(1);
  return burst.end - std::min(kClockError, (burst.end - burst.start) / 2);
}

}  // namespace

FlowRecord make_flow_record(const Scenario& scenario, const Logs& logs, const Record& record) {
  FlowRecord rows;
  for (JobId id = 0; id < scenario.jobs.size(); ++id) {
    const Job& job = scenario.jobs[id];
    const std::span<const Burst> bursts = bursts_of(record, id);
    auto by_flow = entries_by_flow(job, logs);
    for (uint32_t flow = 0; flow < job.flows.size(); ++flow) {
      const std::vector<const LogEntry*>& entries = by_flow[{job.flows[flow].source, job.flows[flow].target}];
      for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
        const LogEntry& sent = **entry;
        const auto burst = std::ranges::upper_bound(bursts, sent.time, {}, earliest_next_hand_over);
        if (sent.kind != LogKind::sent || burst == bursts.end()) continue;
        // It ends when it is held or handed over again, or else with the iteration in which it began.
        const auto next = std::find_if(entry + 1, entries.end(), [&](const LogEntry* later) {
          return later->kind == LogKind::sent ||
                 (later->generation == sent.generation && later->iteration == sent.iteration);
        });
        const Duration end = next == entries.end() ? burst->end : std::min((*next)->time, burst->end);
        const Duration start = std::max(sent.time, burst->compute_start);
        rows.push_back({id, flow, start, std::max(start, end)});
      }
    }
  }
  return rows;
}

std::string flows_csv(const Run& run) {
  std::string text = "job,source,target,start,end\n";
  for (const HandOver& row : make_flow_record(run.scenario, run.logs, run.bursts)) {
    const Job& job = run.scenario.jobs[row.job];
    fmt::format_to(std::back_inserter(text), "{},{},{},{:.9f},{:.9f}\n", csv_field(job.name),
                   job.flows[row.flow].source, job.flows[row.flow].target, to_seconds(row.start), to_seconds(row.end));
  }
  return text;
}

}  // namespace taketurns
