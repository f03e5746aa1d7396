// Divides the cores among the pollers and the workers, as if each were a machine of its own. Left to itself, the
// scheduler often wakes one process on a core where another is polling.
#pragma once

#include <vector>

#include "scenario/scenario.h"

namespace taketurns::kernel {

/// The cores that this thread may use, beginning with the one that it is on, so that two runs seldom choose alike.
std::vector<int> cores_from_here();

class CoreShares {
 public:
  CoreShares(const Scenario& scenario, std::vector<int> cores, size_t pollers)
      : scenario_(scenario), cores_(std::move(cores)), pollers_(pollers) {}

  std::vector<int> of_poller(size_t poller) const { return {cores_[poller]}; }
  std::vector<int> of_worker(WorkerId worker) const;

 private:
  const Scenario& scenario_;
  std::vector<int> cores_;
  size_t pollers_;
};

/// Binds this thread, and those that it starts.
void bind_to(const std::vector<int>& cores);

}  // namespace taketurns::kernel
