#pragma once

#include "status/timeline.h"
#include "workload/record.h"

namespace taketurns {

/// Draws the bursts from `from` to `to`, with a line for each job.
inline std::string draw_timeline(const Scenario& scenario, const Record& bursts, Duration from, Duration to,
                                 const TimelineStyle& style) {
  std::vector<TimelineRow> rows;
  for (JobId job = 0; job < scenario.jobs.size(); ++job) {
    const auto is_sending = [&bursts, job](double seconds) {
      return std::ranges::any_of(bursts, [job, time = from_seconds(seconds)](const Burst& burst) {
        return burst.job == job && time >= burst.start && time < burst.end;
      });
    };
    rows.push_back({scenario.jobs[job].name, is_sending});
  }
  return draw_timeline(rows, to_seconds(from), to_seconds(to), style);
}

}  // namespace taketurns
