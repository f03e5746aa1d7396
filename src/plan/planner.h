// Checks the arguments of collectives.
#pragma once

#include "plan/plan.h"

namespace taketurns::collective {

/// Throws Error(invalid_argument) unless a group of `size` has this rank. `role` is what the error calls it.
void check_rank(int rank, int size, std::string_view role);

/// Throws Error(invalid_argument) if the type is a DataType, and so many bytes are no whole number of it.
void check_whole_elements(size_t size, const ElementType& element);

/// Makes one rank's plans, as yet without steps. The calls are Group's, and throw Error(invalid_argument) as those do.
class Planner {
 public:
  Planner(int rank, const std::vector<Address>& members);

  /// Gathers an equal block from each rank. `blocks` holds this rank's first, and takes the others round by number.
  Plan join(Output blocks) const;
  Plan barrier() const;
  Plan broadcast(Output data, int root) const;
  Plan all_reduce(Output data, DataType type, Reduction reduction) const;
  Plan reduce(Output data, DataType type, Reduction reduction, int root) const;
  Plan reduce_scatter(const std::vector<Input>& inputs, Output output, DataType type, Reduction reduction) const;
  Plan all_gather(Input input, const std::vector<Output>& outputs) const;
  Plan gather(Input input, const std::vector<Output>& outputs, int root) const;
  Plan scatter(const std::vector<Input>& inputs, Output output, int root) const;
  Plan all_to_all(const std::vector<Input>& inputs, const std::vector<Output>& outputs) const;

 private:
  void check_blocks(size_t count) const;

  int rank_;
  int size_;
  uint64_t placement_ = 0;  // A hash of which ranks share an address.
};

}  // namespace taketurns::collective
