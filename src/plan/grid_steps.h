// The large steps of all_reduce, reduce_scatter and all_gather.
#pragma once

#include "plan/grid.h"
#include "plan/plan.h"

namespace taketurns::collective {

/// How a call goes through a grid. Only the rows and `segments` affect the bits of a result.
struct GridRoute {
  uint64_t hash() const;

  GridShape shape;
  /// By level. A row's members pass blocks round a ring, or else send them straight to where they are needed. Either
  /// way they send as many bytes, and add them in the same order.
  std::vector<bool> is_ring;
  size_t segments = 1;  // Each has a part of every block, so that one level can work while another does.
  size_t slices = 1;    // Each block of a segment is cut into so many, so that a hop passes on what it has so far.
  size_t window = 1;    // So many slices take each hop together.
  size_t batch = 1;     // An all-reduce reduces so many slices before it gathers them.
};

/// The group must have more than one rank.
GridRoute choose_route(const Plan& plan, const Topology& topology);

void add_grid_steps(Plan& plan, const Topology& topology, const GridRoute& route, const Grid& grid);

}  // namespace taketurns::collective
