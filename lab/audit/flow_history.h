// The logs of a run, sorted by flow.
#pragma once

#include <string>
#include <vector>

#include "workload/record.h"

namespace taketurns {

/// All that the two ends of one flow logged about it, in every generation, each in the order written.
struct FlowHistory {
  const Job* job = nullptr;
  const Flow* flow = nullptr;
  std::vector<const LogEntry*> sender;
  std::vector<const LogEntry*> receiver;

  WorkerId source() const { return job->first_worker + flow->source; }
  WorkerId target() const { return job->first_worker + flow->target; }
  /// "gpt0/0>1 at 1.250 s: WHAT"
  std::string describe(Duration time, std::string_view what) const;
};

std::vector<FlowHistory> flow_histories(const Run& run, const Job& job);

/// The worker's first entry after `time`, if that is the start of a new process.
const LogEntry* restart_after(const WorkerLog& log, Duration time);

/// How far the times in two workers' logs may disagree. Workers on one host, or in a simulation, have one clock.
Duration clock_tolerance(const Run& run, WorkerId one, WorkerId other);

/// When what the scenario lists for `time` had been done to the worker: then, or at the end of a lapse of its host.
Duration played_by(const Run& run, WorkerId worker, Duration time);

/// How far from its time in the scenario an event may hit a real process.
inline constexpr Duration kEventTolerance = std::chrono::milliseconds(50);

}  // namespace taketurns
