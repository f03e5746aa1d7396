// Chooses each call's algorithm. docs/internals/algorithms.md describes them.
#pragma once

#include <map>

#include "plan/grid.h"
#include "plan/plan.h"

namespace taketurns::collective {

class Layout {
 public:
  /// See Settings::queue_budget. The ranks need not agree on that.
  Layout(Topology topology, Duration queue_budget) : topology_(std::move(topology)), queue_budget_(queue_budget) {}

  const Topology& topology() const { return topology_; }
  /// For any call but the join.
  void add_steps(Plan& plan);

 private:
  Topology topology_;
  Duration queue_budget_;
  std::map<GridShape, Grid> grids_;
};

}  // namespace taketurns::collective
