#pragma once

#include <ATen/core/Tensor.h>

#include <span>

namespace taketurns::pytorch {

/// The memory that holds a dense tensor's elements.
class Footprint {
 public:
  explicit Footprint(const at::Tensor& tensor);
  explicit Footprint(std::span<const std::byte> bytes)
      : start_(reinterpret_cast<intptr_t>(bytes.data())), element_size_(std::ssize(bytes)) {}

  int64_t start() const { return start_; }
  int64_t end() const { return start_ + width(0); }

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
