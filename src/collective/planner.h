// The algorithms. docs/collectives.md gives the cost of each.
#pragma once

#include "collective/plan.h"

namespace taketurns::collective {

/// Up to this size, fewer hops matter more than fewer bytes.
inline constexpr size_t kMostQuickBytes = 32 << 10;

/// Plans one rank's part. The calls are Group's, and throw Error(invalid_argument) as those do.
class Planner {
 public:
  Planner(int rank, int size) : rank_(rank), size_(size) {}

  Plan barrier() const;
  Plan broadcast(Output data, int root) const;
  Plan all_reduce(Output data, DataType type, Reduction reduction) const;
  Plan reduce(Output data, DataType type, Reduction reduction, int root) const;
  Plan reduce_scatter(const std::vector<Input>& inputs, Output output, DataType type, Reduction reduction) const;
  Plan all_gather(Input input, const std::vector<Output>& outputs, bool always_quick = false) const;
  Plan gather(Input input, const std::vector<Output>& outputs, int root) const;
  Plan scatter(const std::vector<Input>& inputs, Output output, int root) const;
  Plan all_to_all(const std::vector<Input>& inputs, const std::vector<Output>& outputs) const;

  void check_rank(int rank, std::string_view role) const;

 private:
  /// The rank that is `distance` further round the ring.
  int ahead(int distance) const { return ((rank_ + distance) % size_ + size_) % size_; }
  void check_blocks(size_t count) const;
  Plan spread_over_lanes(Plan plan) const;
  void double_recursively(Plan& plan, Output data) const;
  void circulate(std::vector<Step>& steps, const std::vector<Output>& blocks, Input own, int own_ready) const;

  int rank_;
  int size_;
};

}  // namespace taketurns::collective
