#pragma once

#include "membership/environment.h"
#include "membership/roster.h"
#include "plan/layout.h"

namespace taketurns::collective {

/// Finds out, as part of a group's join, where its ranks are and what the paths between them are like.
class Survey {
 public:
  Survey(const Environment& environment, const Roster& roster);

  /// The survey must outlive the plan's steps.
  void add_steps(Plan& join);
  /// Call this before those steps run on. They take this rank's latest figures, once it has heard from every rank.
  void measure();
  /// Once the steps have run. It tells the directory of the ranks' NICs.
  Layout result() const;

 private:
  struct Entry {
    Location location;
    NicList nics{};
  };

  const Roster& roster_;
  Duration queue_budget_;
  Entry own_;
  std::vector<Entry> entries_;  // From this rank's on, and round by number.
};

}  // namespace taketurns::collective
