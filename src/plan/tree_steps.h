// The large steps of broadcast and reduce.
#pragma once

#include "plan/plan.h"
#include "plan/tree.h"

namespace taketurns::collective {

struct TreeRoute {
  uint64_t hash() const;

  std::vector<TreeShape> trees;  // They carry the chunks in rotation.
  size_t chunk = kChunkSize;
  uint64_t cost = 0;     // Its time, as the bytes that a NIC would send meanwhile.
  size_t crossings = 1;  // So many pairs of hosts share the way between two sites.
};

TreeRoute choose_trees(const Plan& plan, const Topology& topology);

void add_tree_steps(Plan& plan, const Topology& topology, const TreeRoute& route);

}  // namespace taketurns::collective
