// The traffic that a scenario offers if no job is ever slowed down.
#pragma once

#include <vector>

#include "scenario/scenario.h"

namespace taketurns {

struct Load {
  /// By LinkId: payload, averaged over whole iterations, with every job running. Under ECMP it is spread evenly.
  std::vector<Rate> links;
  double packets = 0;          ///< Data packets, over the whole run.
  double control_packets = 0;  ///< Roughly, the other packets: barriers, commits and heartbeats, with their replies.
};

Load offered_load(const Scenario& scenario);

}  // namespace taketurns
