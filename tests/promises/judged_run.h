#pragma once

#include "audit/audit.h"
#include "sim/player.h"

namespace taketurns {

/// Plays a scenario in the simulator, and judges it.
struct JudgedRun {
  explicit JudgedRun(const Scenario& scenario, const sim::PlayOptions& options = {}, const Figures* fair = nullptr)
      : run(sim::play(scenario, options).run), figures(compute_figures(run)), verdicts(audit(run, figures, fair)) {}

  /// For the message of a failed assertion.
  std::string summary() const { return summarize(run, figures, verdicts); }
  /// Infinite if there is no steady state.
  double slowdown() const {
    return figures.rhythm ? figures.rhythm->slowdown : std::numeric_limits<double>::infinity();
  }

  Run run;
  Figures figures;
  Audit verdicts;
};

}  // namespace taketurns
