#include "audit/flow_history.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

namespace taketurns {

std::string FlowHistory::describe(Duration time, std::string_view what) const {
  return fmt::format("{}/{}>{} at {:.3f} s: {}", job->name, flow->source, flow->target, to_seconds(time), what);
}

std::vector<FlowHistory> flow_histories(const Run& run, const Job& job) {
  std::vector<FlowHistory> histories;
  std::map<std::pair<uint32_t, uint32_t>, size_t> by_ends;
  for (const Flow& flow : job.flows) {
    by_ends[{flow.source, flow.target}] = histories.size();
    histories.push_back({&job, &flow});
  }
  for (uint32_t rank = 0; rank < job.worker_count; ++rank) {
    for (const LogEntry& entry : run.logs[job.first_worker + rank]) {
      if (entry.kind < LogKind::sender_opened) continue;
      const bool is_sender = entry.kind < LogKind::receiver_opened;
      const auto found = by_ends.find(is_sender ? std::pair(rank, entry.peer) : std::pair(entry.peer, rank));
      if (found == by_ends.end()) continue;
      FlowHistory& history = histories[found->second];
      (is_sender ? history.sender : history.receiver).push_back(&entry);
    }
  }
  return histories;
}

Duration clock_tolerance(const Run& run, WorkerId one, WorkerId other) {
  constexpr Duration kUnknownError = std::chrono::milliseconds(25);
  const HostPart* first = run.part_of(one);
  const HostPart* second = run.part_of(other);
  if (first == second || first == nullptr || second == nullptr) return {};
  return first->clock_error.value_or(kUnknownError) + second->clock_error.value_or(kUnknownError);
}

Duration played_by(const Run& run, WorkerId worker, Duration time) {
  const HostPart* part = run.part_of(worker);
  if (part == nullptr) return time;
  for (const Lapse& lapse : part->lapses) {
    if (lapse.from <= time + kEventTolerance) time = std::max(time, lapse.until);
  }
  return time;
}

const LogEntry* restart_after(const WorkerLog& log, Duration time) {
  const auto next = std::find_if(log.begin(), log.end(), [&](const LogEntry& entry) { return entry.time > time; });
  return next != log.end() && next->kind == LogKind::started && next->life > 0 ? &*next : nullptr;
}

}  // namespace taketurns
