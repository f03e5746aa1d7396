// When the events in force, taken together, leave no path from one worker to another.
#pragma once

#include <vector>

#include "scenario/scenario.h"

namespace taketurns {

struct Blackout {
  WorkerId source = 0;
  WorkerId target = 0;
  Duration from{};
  Duration until{};
  Action cause = Action::cut;  ///< Of the event that took the last path.
};

/// The stretches in which no packet of `source` can reach `target`, in order of time. `changes` are the scenario's.
std::vector<Blackout> blackouts_between(const Scenario& scenario, const std::vector<Change>& changes, WorkerId source,
                                        WorkerId target);

/// The same blackout, but with only the events that are in force at `time`, which lies within it.
Blackout as_of(const Scenario& scenario, const Blackout& blackout, Duration time);

}  // namespace taketurns
