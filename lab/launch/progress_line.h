#pragma once

#include <span>

#include "launch/worker_process.h"

namespace taketurns {

/// On standard error: one line that changes on a terminal, and a line every few seconds elsewhere.
class ProgressLine {
 public:
  ProgressLine(const Scenario& scenario, std::span<const WorkerStatus> workers);
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine();

  void show(Duration time);
  void announce(const Change& change);

 private:
  void clear_line() const;

  const Scenario& scenario_;
  std::span<const WorkerStatus> workers_;
  bool is_terminal_;
  Time next_line_;
};

}  // namespace taketurns
