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

/// How far the clocks of two hosts may disagree after their correction.
inline constexpr Duration kClockTolerance = std::chrono::milliseconds(50);

}  // namespace taketurns
