// The arithmetic of reductions.
#pragma once

#include <cstddef>

#include "taketurns/group.h"

namespace taketurns::collective {

/// How many ranks' data each operand stands for, and whether the result stands for all. An average needs it.
struct Operands {
  int left_ranks = 1;
  int right_ranks = 1;
  bool completes = true;
};

/// Combines `size` bytes of elements from `left` and `right` into `out`, which is either one of them or apart from
/// both. Nothing need be aligned. The bits depend on neither the processor nor the thread's floating-point modes.
using ReduceKernel = void (*)(std::byte* out, const std::byte* left, const std::byte* right, size_t size,
                              Operands operands);

/// Throws Error(invalid_argument) if the two do not go together.
ReduceKernel find_reduce_kernel(DataType type, Reduction reduction);

}  // namespace taketurns::collective
