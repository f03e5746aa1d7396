// What a run saves over its fair twin, and which jobs gain and lose.
#pragma once

#include <string>
#include <vector>

#include "audit/figures.h"

namespace taketurns {

/// A job's whole-run slowdown in the two runs.
struct JobSaving {
  JobId job = 0;
  double under_fair = 0;
  double slowdown = 0;
  /// The time that its workers would have needed for this run's work, with the network to themselves.
  double alone_seconds = 0;

  /// The relative change in its time for the same work. It is negative for a gain.
  double change() const { return slowdown / under_fair - 1; }
  bool gains() const { return change() < -kSame; }
  bool loses() const { return change() > kSame; }

  static constexpr double kSame = 0.005;
};

/// The runs last equally long but do different amounts of work, so this prices one run's work at the other's slowdowns.
struct Savings {
  double saved_seconds = 0;  ///< Summed over all workers. It is negative for a loss.
  double fair_seconds = 0;   ///< The time that they would have needed under fair sharing.
  /// From the greatest gain to the greatest loss. Jobs too short to compare are missing.
  std::vector<JobSaving> jobs;
};

Savings compute_savings(const WholeRun& run, const WholeRun& fair);

/// A few sentences.
std::string describe(const Savings& savings, const Scenario& scenario);

}  // namespace taketurns
