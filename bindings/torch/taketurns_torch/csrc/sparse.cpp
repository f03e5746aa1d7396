// All-reduce of sparse tensors: the ranks gather each other's entries, and each adds them up in the order of the ranks.
#include <ATen/core/LegacyTypeDispatch.h>
#include <ATen/ops/cat.h>
#include <ATen/ops/empty.h>
#include <ATen/ops/sparse_coo_tensor.h>
#include <ATen/ops/tensor.h>

#include "backend.h"

namespace taketurns::pytorch {

/// Returns how many entries each rank has, and checks that the shapes agree.
std::vector<int64_t> Backend::count_entries(const at::Tensor& tensor, const c10d::AllreduceOptions& options) {
  constexpr int64_t kMaxDimensions = 64;
  TORCH_CHECK(tensor.dim() <= kMaxDimensions, "taketurns takes at most ", kMaxDimensions, " dimensions");
  std::vector<int64_t> description{tensor._nnz(), tensor.sparse_dim(), tensor.dim()};
  const auto header = std::ssize(description);
  description.insert(description.end(), tensor.sizes().begin(), tensor.sizes().end());
  description.resize(header + kMaxDimensions);
  at::Tensor own = at::tensor(description, at::kLong);
  at::Tensor all = at::empty({size_, own.numel()}, at::kLong);
  _allgather_base(all, own, {.timeout = options.timeout})->wait();
  std::vector<int64_t> counts;
  for (int rank = 0; rank < size_; ++rank) {
    const int64_t* const other = all.const_data_ptr<int64_t>() + rank * own.numel();
    TORCH_CHECK(std::equal(description.begin() + 1, description.end(), other + 1),
                "taketurns:all_reduce: this rank's sparse tensor has the shape ", tensor.sizes(), " with ",
                tensor.sparse_dim(), " sparse dimensions, and that of the group's rank ", rank, " has ",
                at::IntArrayRef(other + header, std::clamp<int64_t>(other[2], 0, kMaxDimensions)), " with ", other[1]);
    counts.push_back(other[0]);
  }
  return counts;
}

Backend::Result Backend::sum_sparse(const at::Tensor& tensor, const c10d::AllreduceOptions& options) {
  TORCH_CHECK(tensor.is_cpu(), "taketurns supports only CPU tensors, and this one is on ", tensor.device());
  TORCH_CHECK(options.reduceOp == c10d::ReduceOp::SUM, "taketurns can reduce sparse tensors only by SUM");
  const at::AutoDispatchBelowADInplaceOrView hidden;
  Buffers entries;
  entries.derive_result(tensor, [tensor] { return tensor; });
  await_prerequisites(entries);  // They must be final before they are counted.
  const at::Tensor own = tensor.coalesce();

  Tensors indices;
  Tensors values;
  std::vector<int64_t> value_shape = own._values().sizes().vec();
  for (const int64_t count : count_entries(own, options)) {
    value_shape[0] = count;
    indices.push_back(at::empty({own.sparse_dim(), count}, at::kLong));
    values.push_back(at::empty(value_shape, own.scalar_type()));
  }
  Buffers buffers;
  const std::vector<Output> all_indices = buffers.written(indices);
  const std::vector<Output> all_values = buffers.written(values);
  const Input own_indices = buffers.read(own._indices());
  const Input own_values = buffers.read(own._values());
  buffers.derive_result(tensor, [indices, values, shape = own.sizes().vec()] {
    return at::sparse_coo_tensor(at::cat(indices, 1), at::cat(values), shape, values[0].options().layout(at::kSparse))
        .coalesce();
  });
  return start({c10d::OpType::_ALLREDUCE_SPARSE, "taketurns:sparse_all_reduce"}, buffers, options.timeout,
               {[=](Group& group) { return group.all_gather(own_indices, all_indices); },
                [=, type = type_of(own)](Group& group) { return group.all_gather(own_values, all_values, type); }});
}

}  // namespace taketurns::pytorch
