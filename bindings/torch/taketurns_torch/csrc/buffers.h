// The tensors of one call, as plain memory.
#pragma once

#include <ATen/core/Tensor.h>
#include <taketurns/group.h>
#include <torch/csrc/distributed/c10d/Types.hpp>

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "footprint.h"
#include "mirror.h"

namespace taketurns::pytorch {

using Tensors = std::vector<at::Tensor>;

/// Every rank finds this of a call's results, so their group can go on.
struct RanksDiffer : c10::Error {
  using c10::Error::Error;
};

/// Contiguous tensors are used where they lie, and others through a copy on the same device. The group reaches a
/// device's memory through a Mirror. It keeps them all alive. Its calls throw c10::Error for a tensor that is not
/// supported.
class Buffers {
 public:
  enum class Access : uint8_t { read, write, update, replace };
  /// One of the caller's tensors.
  struct Use {
    bool is_staged() const { return staging.defined() || !tensor.is_cpu(); }
    bool is_written() const { return access != Access::read; }

    at::Tensor tensor;
    at::Tensor staging;  // This is undefined if the tensor is used in place.
    Footprint footprint;
    Access access;
    std::optional<int> divisor{};
    Place place = staging.defined() ? Place() : Place(tensor);
    mutable c10::Storage storage = tensor.storage();  // The program may give the tensor other data meanwhile.
  };

  /// What a Group is to compute.
  struct Arithmetic {
    DataType type;
    Reduction reduction;
    std::optional<DataType> averaged{};  // The tensors' own type, if the sum stands for an average of integers.
  };
  /// Call it before taking the tensors of a reduction, which are like this one. Integers are averaged by a sum that
  /// cannot overflow, which write_back() divides, rounding toward zero. A complex number is reduced as two real
  /// numbers. An average of flags is true if any of them is.
  Arithmetic reduce_by(const c10d::ReduceOp& operation, const at::Tensor& tensor, int ranks);

  Output updated(const at::Tensor& tensor) { return target(tensor, Access::update); }
  Output written(const at::Tensor& tensor) { return target(tensor, Access::write); }
  std::vector<Output> written(const Tensors& tensors);
  /// Packs several tensors of one type end to end.
  Output updated_together(const Tensors& tensors);

  /// Takes a tensor that counts as the call's result, although this rank only reads it.
  Output shown(const at::Tensor& tensor);

  /// Call these after the others. An input that overlaps an output is copied, unless its byte `offset` is `in_place`.
  Input read(const at::Tensor& tensor, const std::byte* in_place = nullptr, size_t offset = 0);
  std::vector<Input> read(const Tensors& tensors);
  /// For an input that the Group is given only later.
  Input copy_of(const at::Tensor& tensor);

  /// Makes the sparse `tensor` the only result, which write_back() fills with what `compute` makes of the outputs.
  void derive_result(const at::Tensor& tensor, std::function<at::Tensor()> compute);

  /// Null if all tensors are on the CPU.
  Mirror* mirror() const { return mirror_.get(); }
  const std::vector<Use>& uses() const { return uses_; }
  /// Fills the staging tensors from the caller's tensors, or tells the caller's stream to.
  void copy_in() const;
  /// Moves the results from the copies to the caller's tensors. On a device too, they are there when it returns.
  /// Throws if a tensor has lost its memory. See await_stream() for `gives_up`.
  void write_back(const std::function<bool(Duration)>& gives_up) const;
  /// Gives up the memory that the tensors had at the call. Call it once at most, after the call has ended.
  std::vector<c10::Storage> take_storages() const;
  bool has_staging() const { return has_staging_; }
  bool derives_result() const { return compute_result_ != nullptr; }
  bool has_results_to_write() const { return has_staging_ || compute_result_; }
  const Tensors& results() const { return results_; }

 private:
  bool is_usable_in_place(const at::Tensor& tensor) const;
  at::DimVector staged_sizes(const at::Tensor& tensor, at::IntArrayRef sizes) const;
  at::Tensor staging_for(const at::Tensor& tensor, at::IntArrayRef sizes) const;
  Output target(const at::Tensor& tensor, Access access);
  void note_device_of(const at::Tensor& tensor);
  /// Where the group finds a contiguous tensor.
  Output memory_for(const at::Tensor& tensor, Access access);
  void copy_out() const;
  /// Returns the tensor whose memory the group is to use.
  const at::Tensor& use(const at::Tensor& tensor, Access access, at::Tensor staging = {});

  Tensors results_;
  std::function<at::Tensor()> compute_result_;
  std::vector<Use> uses_;
  std::shared_ptr<Mirror> mirror_;
  bool has_staging_ = false;
  std::optional<int> divisor_;                            // For an average of integers.
  std::map<const std::byte*, const std::byte*> targets_;  // Maps the start of each output to its end.
};

/// Throws c10::Error unless it is the CPU or an accelerator.
void check_device_of(const at::Tensor& tensor);

inline ElementType type_of(const at::Tensor& tensor) {
  return ElementType(c10::getDtypeNames(tensor.scalar_type()).first);
}

}  // namespace taketurns::pytorch
