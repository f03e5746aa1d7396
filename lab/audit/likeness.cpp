#include "audit/likeness.h"

#include <algorithm>

namespace taketurns {
namespace {

/// Whether its jobs gave up durable streams. Those on TCP have none, and tell nothing.
std::optional<bool> is_ephemeral(const Run& run) {
  for (WorkerId worker = 0; worker < run.logs.size(); ++worker) {
    const WorkerLog& log = run.logs[worker];
    if (log.empty() || is_tcp(run.scenario.jobs[run.scenario.workers[worker].job].policy)) continue;
    return std::ranges::count(log, LogKind::ephemeral, &LogEntry::kind) > 0;
  }
  return std::nullopt;
}

}  // namespace

std::string unlike_transport(const Run& baseline, const Run& run) {
  if (baseline.mode != run.mode) return baseline.mode == "sim" || run.mode == "sim" ? "`sim` or `run`" : "--fabric";
  if (baseline.scenario.overrides.paths != run.scenario.overrides.paths) return "--paths";
  if (baseline.scenario.overrides.untuned != run.scenario.overrides.untuned) return "--untuned";
  if (!baseline.law.empty() && baseline.law != run.law) return "--law";
  const std::optional<bool> theirs = is_ephemeral(baseline);
  const std::optional<bool> ours = is_ephemeral(run);
  return theirs && ours && theirs != ours ? "--ephemeral" : "";
}

std::string unlike_option(const Run& baseline, const Run& run) {
  if (baseline.scenario.overrides.random_starts != run.scenario.overrides.random_starts) return "--random-starts";
  return unlike_transport(baseline, run);
}

}  // namespace taketurns
