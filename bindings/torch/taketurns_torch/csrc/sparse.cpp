// All-reduce of sparse tensors: the ranks gather each other's entries, and each adds them up in the order of the ranks.
#include <ATen/core/LegacyTypeDispatch.h>
#include <ATen/ops/cat.h>
#include <ATen/ops/empty.h>
#include <ATen/ops/sparse_coo_tensor.h>

#include "backend.h"

namespace taketurns::pytorch {
namespace {

/// The ranks first gather each other's shapes and counts, and then the entries. This holds none of the caller's
/// tensors, so the library's thread may use it and free it.
class SparseSum {
 public:
  SparseSum(const at::Tensor& own, Buffers& buffers, int ranks)
      : own_{own._nnz(), own.sparse_dim(), own.dim()},
        all_(ranks),
        type_(own.scalar_type()),
        own_indices_(buffers.copy_of(own._indices())),
        own_values_(buffers.copy_of(own._values())) {
    TORCH_CHECK(own.dim() <= kMaxDimensions, "taketurns takes at most ", kMaxDimensions, " dimensions");
    std::ranges::copy(own.sizes(), own_.sizes.begin());
  }

  Operation gather_shapes(Group& group) {
    return group.all_gather(std::as_bytes(std::span(&own_, 1)),
                            split_evenly(std::as_writable_bytes(std::span(all_)), group.size()), DataType::int64);
  }

  /// Call it once that has succeeded. It keeps any error for result().
  void gather_entries(SharedGroup& shared, const SharedGroup::CallOptions& options) noexcept {
    try {
      for (size_t rank = 0; rank < all_.size(); ++rank) make_room_for(rank);
      shared.call(options, [this](Group& group) {
        group.all_gather(own_indices_, blocks_of(indices_));
        last_ = group.all_gather(own_values_, blocks_of(values_), type_of(values_[0]));
      });
    } catch (const std::exception&) {
      failure_ = std::current_exception();
    }
  }

  at::Tensor result() const {
    if (failure_) std::rethrow_exception(failure_);
    TORCH_CHECK_WITH(DistBackendError, last_ && last_->took_effect(), "taketurns: a sparse sum was cut short");
    const at::TensorOptions options = values_[0].options().layout(at::kSparse);
    return at::sparse_coo_tensor(at::cat(indices_, 1), at::cat(values_), own_.shape(), options).coalesce();
  }

 private:
  static constexpr int64_t kMaxDimensions = 64;

  struct Description {
    at::IntArrayRef shape() const { return {sizes.data(), std::min<size_t>(dimensions, kMaxDimensions)}; }

    int64_t entries;
    int64_t sparse_dimensions;
    int64_t dimensions;
    std::array<int64_t, kMaxDimensions> sizes{};
  };

  static std::vector<Output> blocks_of(const Tensors& tensors) {
    std::vector<Output> blocks;
    for (const at::Tensor& each : tensors) blocks.emplace_back(static_cast<std::byte*>(each.data_ptr()), each.nbytes());
    return blocks;
  }

  void make_room_for(size_t rank) {
    const Description& other = all_[rank];
    if (other.shape() != own_.shape() || other.sparse_dimensions != own_.sparse_dimensions) {
      throw RanksDiffer(c10::str("taketurns:all_reduce: this rank's sparse tensor has the shape ", own_.shape(),
                                 " with ", own_.sparse_dimensions, " sparse dimensions, and that of the group's rank ",
                                 rank, " has ", other.shape(), " with ", other.sparse_dimensions));
    }
    std::vector<int64_t> value_shape = own_.shape().slice(own_.sparse_dimensions).vec();
    value_shape.insert(value_shape.begin(), other.entries);
    indices_.push_back(at::empty({own_.sparse_dimensions, other.entries}, at::kLong));
    values_.push_back(at::empty(value_shape, type_));
  }

  Description own_;
  std::vector<Description> all_;
  at::ScalarType type_;
  Input own_indices_;
  Input own_values_;
  Tensors indices_;
  Tensors values_;
  std::optional<Operation> last_;
  std::exception_ptr failure_;
};

}  // namespace

Backend::Result Backend::sum_sparse(const at::Tensor& tensor, const c10d::AllreduceOptions& options) {
  check_device_of(tensor);
  TORCH_CHECK(options.reduceOp == c10d::ReduceOp::SUM, "taketurns can reduce sparse tensors only by SUM");
  Buffers entries;
  entries.derive_result(tensor, [tensor] { return tensor; });
  await_prerequisites(entries);  // They must be final before they are counted.
  const at::AutoDispatchBelowADInplaceOrView hidden;

  Buffers buffers;
  const auto sum = std::make_shared<SparseSum>(tensor.cpu().coalesce(), buffers, size_);
  buffers.derive_result(tensor, [sum] { return sum->result(); });
  // The task keeps the shared group until its last operation is done, which is after this callback.
  const auto gather = [sum, shared = group_.get(), limits = call_options(options.timeout)](Group& group) {
    Operation shapes = sum->gather_shapes(group);
    shapes.on_done([=] {
      if (!shapes.error()) sum->gather_entries(*shared, limits);
    });
    return shapes;
  };
  // The callback's collectives come before the empty broadcast, which therefore stands for the whole call.
  return start({c10d::OpType::_ALLREDUCE_SPARSE, "taketurns:sparse_all_reduce"}, buffers, terms_of(options),
               {gather, [](Group& group) { return group.broadcast({}, 0); }});
}

}  // namespace taketurns::pytorch
