// All that `taketurns status` says.
#pragma once

#include "status/findings.h"
#include "status/meetings.h"
#include "status/timeline.h"

namespace taketurns::status {

struct Report {
  std::vector<Job> jobs;
  std::vector<Stall> stalls;  ///< These two are by job.
  std::vector<std::vector<Finding>> findings;
  Sharing sharing;
  std::vector<std::string> skipped;  ///< Each file that could not be used, with the cause.
};

/// The arguments are those of find_jobs().
Report analyze(std::span<const Snapshot> snapshots, Duration now);

std::string to_text(const Report& report, const TimelineStyle& style);
std::string to_json(const Report& report);
/// A scenario with one link for each set of jobs that meet. Throws Error(invalid_argument) if no job is sending.
std::string to_scenario(const Report& report);

}  // namespace taketurns::status
