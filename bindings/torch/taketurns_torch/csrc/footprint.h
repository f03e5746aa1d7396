#pragma once

#include <ATen/core/Tensor.h>

namespace taketurns::pytorch {

/// The memory that holds a dense tensor's elements.
class Footprint {
 public:
  explicit Footprint(const at::Tensor& tensor);

  /// False if the two lie apart, or are interleaved as the columns of a matrix are.
  bool may_overlap(const Footprint& other) const;

 private:
  struct Dimension {
    int64_t steps;   // Its size, less one.
    int64_t stride;  // In bytes.
  };

  /// How far it reaches from its start, if addresses are taken modulo `period`. A period of zero takes them whole.
  int64_t width(int64_t period) const;
  bool is_interleaved_with(const Footprint& other) const;

  int64_t start_;
  int64_t element_size_;  // Zero if it has no elements.
  c10::SmallVector<Dimension, 4> dimensions_;
};

}  // namespace taketurns::pytorch
