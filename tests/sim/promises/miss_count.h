#pragma once

#include <fmt/core.h>

#include "promises/judged_run.h"
#include "support/known_fault.h"

namespace taketurns {

/// Counts the bursts that are over the bound in several runs.
class MissCount {
 public:
  /// Leaves out jobs with a policy of their own.
  void add(const JudgedRun& played, bool judges_excused_bursts = false) {
    for (size_t row = 0; row < played.run.bursts.size(); ++row) {
      const BurstFigures& burst = played.figures.bursts[row];
      if (played.run.scenario.jobs[played.run.bursts[row].job].is_guest()) continue;
      if (burst.excused && !judges_excused_bursts) continue;
      ++judged_;
      over_ += burst.breaks_bound() ? 1 : 0;
    }
  }

  /// Fails if more than this part of the bursts so far is over.
  void check(double part) const {
    ASSERT_GT(judged_, 0);
    EXPECT_LE(over_ / judged_, part) << evidence();
  }

  /// Ends the test. It fails if more than this part is over, and is an expected failure if any burst is.
  void expect_at_most(double part) const {
    check(part);
    if (part > 0) expect_known_fault(over_ > 0, evidence(), Shows::by_chance);
  }

 private:
  std::string evidence() const { return fmt::format("{} of {} bursts are over the bound", over_, judged_); }

  double over_ = 0;
  double judged_ = 0;
};

}  // namespace taketurns
