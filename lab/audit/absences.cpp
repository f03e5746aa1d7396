#include "audit/absences.h"

#include <algorithm>

#include "scenario/limits.h"

namespace taketurns {
namespace {

/// The simulator logs each absence as it ends. On real processes, one may lie anywhere since the entry before.
Duration time_absent(const WorkerLog& log, bool is_simulated, Duration from, Duration to) {
  Duration total{};
  for (auto entry = std::ranges::upper_bound(log, from, {}, &LogEntry::time); entry != log.end(); ++entry) {
    if (entry->kind == LogKind::absent && entry != log.begin()) {
      const Duration length(std::min<uint64_t>(entry->offset, scenario_limits::kTime.count()));
      const Duration earliest = is_simulated ? entry->time - length : entry[-1].time;
      total += std::clamp(std::min(entry->time, to) - std::max(earliest, from), Duration(), length);
    }
    if (entry->time >= to) break;
  }
  return total;
}

}  // namespace

Absence longest_absence(const Run& run, const Job& job, Duration from, Duration to) {
  Absence longest;
  for (WorkerId worker = job.first_worker; worker < job.first_worker + job.worker_count; ++worker) {
    const Duration length = time_absent(run.logs[worker], run.mode == "sim", from, to);
    if (length > longest.length) longest = {worker, length};
  }
  return longest;
}

}  // namespace taketurns
