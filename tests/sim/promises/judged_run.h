#pragma once

#include <algorithm>

#include "audit/audit.h"
#include "sim/player.h"

namespace taketurns {

/// Plays a scenario in the simulator, and judges it.
struct JudgedRun {
  explicit JudgedRun(const Scenario& scenario, const sim::PlayOptions& options = {}, const Figures* fair = nullptr)
      : run(sim::play(scenario, options).run), figures(compute_figures(run)), verdicts(audit(run, figures, fair)) {}

  /// For the message of a failed assertion.
  std::string summary() const { return summarize(run, figures, verdicts); }
  bool is_kept(size_t promise) const { return verdicts.promises.at(promise).outcome == Verdict::Outcome::kept; }
  /// The first two are kept, unless the run had no outage to test the second one with.
  bool keeps_two_promises() const {
    const bool had_no_outage = verdicts.promises[1].why_untested.starts_with("no outage");
    return is_kept(0) && (is_kept(1) || had_no_outage);
  }
  bool keeps_three_promises() const { return keeps_two_promises() && is_kept(2); }
  /// Infinite if there is no steady state.
  double slowdown() const {
    return figures.rhythm ? figures.rhythm->slowdown : std::numeric_limits<double>::infinity();
  }
  /// The time of all a job's bursts over their equal-share time, for the judged job that fares worst.
  double worst_job_over_equal_share() const {
    std::vector<BurstFigures> totals(run.scenario.jobs.size());
    for (size_t row = 0; row < run.bursts.size(); ++row) {
      const JobId job = run.bursts[row].job;
      if (run.scenario.jobs[job].is_guest() || figures.bursts[row].excused) continue;
      totals[job].took += figures.bursts[row].took;
      totals[job].equal_share += figures.bursts[row].equal_share;
    }
    return std::ranges::max(totals, {}, &BurstFigures::over_equal_share).over_equal_share();
  }

  Run run;
  Figures figures;
  Audit verdicts;
};

}  // namespace taketurns
