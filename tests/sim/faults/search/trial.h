// One seed's run: a phase of faults, then repair, then a clean restart of everything.
#pragma once

#include "faults/search/findings.h"

namespace taketurns::faults {

struct TrialResult {
  std::string violation;  ///< Empty if every promise held.
  Counts counts;
};

/// The same seed gives the same run. `traced` prints all that happens.
TrialResult run_trial(uint64_t seed, bool traced = false, bool with_nics = false);

}  // namespace taketurns::faults
