// Which host runs each worker, and which process serves each port. Every host works out the same answer by itself.
#pragma once

#include <vector>

#include "scenario/scenario.h"
#include "switch/forwarder.h"

namespace taketurns {

using HostIndex = uint32_t;

/// A process that serves some of one switch's output ports. Switches that have no workers, and that no event kills or
/// pauses, share processes, which are named after the first of them.
struct Part {
  SwitchId of_switch = 0;
  HostIndex host = 0;
  uint32_t number_on_host = 0;
};

struct Placement {
  std::vector<Part> parts;
  /// By LinkId. Both of a worker's links belong to one part, on the worker's host, so only bundles cross the network.
  std::vector<PartId> owners;
  std::vector<HostIndex> hosts;  ///< By WorkerId.

  std::vector<PartId> parts_on(HostIndex host) const;
  std::vector<WorkerId> workers_on(HostIndex host) const;
};

/// Gives the hosts equal work, keeps traffic between them low, and splits any switch that would keep a core busy.
Placement place(const Scenario& scenario, size_t hosts, double slow);

}  // namespace taketurns
