// The tensors of one call, as plain memory.
#pragma once

#include <ATen/core/Tensor.h>
#include <taketurns/group.h>
#include <torch/csrc/distributed/c10d/Types.hpp>

#include <map>
#include <vector>

namespace taketurns::pytorch {

using Tensors = std::vector<at::Tensor>;

/// Contiguous tensors are used where they lie, and others through a copy. It keeps them all alive. Its calls throw
/// c10::Error for a tensor that is not supported.
class Buffers {
 public:
  Output updated(const at::Tensor& tensor) { return target(tensor, true); }
  Output written(const at::Tensor& tensor) { return target(tensor, false); }
  std::vector<Output> written(const Tensors& tensors);
  /// Several tensors of one type, end to end.
  Output updated_together(const Tensors& tensors);

  /// One that counts as the result, although this rank only reads it.
  Output shown(const at::Tensor& tensor);

  /// Call these after the others. An input that overlaps an output is copied, unless its byte `offset` is `in_place`.
  Input read(const at::Tensor& tensor, const std::byte* in_place = nullptr, size_t offset = 0);
  std::vector<Input> read(const Tensors& tensors);

  /// Moves the results from the copies to the caller's tensors.
  void write_back() const;
  const Tensors& results() const { return results_; }

 private:
  Output target(const at::Tensor& tensor, bool keeps_values);

  Tensors results_;
  Tensors inputs_;
  std::vector<std::pair<at::Tensor, at::Tensor>> copies_;  // Each of the caller's tensors with its stand-in.
  std::map<const std::byte*, const std::byte*> targets_;   // From start to end.
};

/// A complex number is two of its parts, which allows only a sum or an average.
DataType reduced_type(const at::Tensor& tensor, Reduction reduction);
Reduction reduction_of(const c10d::ReduceOp& operation);

}  // namespace taketurns::pytorch
