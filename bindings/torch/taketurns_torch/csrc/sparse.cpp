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
  const auto shape = static_cast<int64_t>(c10::get_hash(tensor.sizes().vec(), tensor.sparse_dim()));
  at::Tensor own = at::tensor({tensor._nnz(), shape}, at::kLong);
  at::Tensor all = at::empty({size_, 2}, at::kLong);
  _allgather_base(all, own, {.timeout = options.timeout})->wait();
  std::vector<int64_t> counts;
  const auto rows = all.accessor<int64_t, 2>();
  for (int rank = 0; rank < size_; ++rank) {
    TORCH_CHECK(rows[rank][1] == shape, "taketurns:all_reduce: this rank's sparse tensor has the shape ",
                tensor.sizes(), ", and that of the group's rank ", rank, " has another");
    counts.push_back(rows[rank][0]);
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
               {[&](Group& group) { return group.all_gather(own_indices, all_indices); },
                [&](Group& group) { return group.all_gather(own_values, all_values, type_of(own)); }});
}

}  // namespace taketurns::pytorch
