// One seed's run: a phase of faults, then repair, then a clean restart of everything.
#pragma once

#include "faults/search/findings.h"

namespace taketurns::faults {

struct TrialResult {
  std::string violation;  ///< Empty if every promise held.
  Counts counts;
};

enum class NicFaults : uint8_t {
  none,     ///< Each node has one NIC.
  outages,  ///< Nodes have several, which die in either direction or both.
  all,      ///< They may also drop only large packets, or hold back what they should send.
};

/// The same seed gives the same run. `traced` prints all that happens.
TrialResult run_trial(uint64_t seed, bool traced = false, NicFaults nic_faults = NicFaults::none);

}  // namespace taketurns::faults
