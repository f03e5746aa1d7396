#pragma once

#include <string>

#include "workload/record.h"

namespace taketurns {

struct TimelineStyle {
  size_t columns = 80;
  bool unicode = false;
  bool colour = false;

  /// What standard output can show.
  static TimelineStyle of_terminal();
  /// Explains the marks, in one line.
  std::string legend() const;
};

/// The bursts from `from` to `to`, as a line for each job and an axis. Time that a burst shares with another is marked.
std::string draw_timeline(const Scenario& scenario, const Record& bursts, Duration from, Duration to,
                          const TimelineStyle& style);

}  // namespace taketurns
