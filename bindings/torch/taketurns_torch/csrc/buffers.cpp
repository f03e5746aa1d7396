#include "buffers.h"

#include <ATen/DeviceAccelerator.h>
#include <ATen/EmptyTensor.h>
#include <ATen/core/LegacyTypeDispatch.h>
#include <ATen/ops/empty.h>
#include <ATen/ops/from_blob.h>
#include <c10/core/StreamGuard.h>
#include <c10/core/impl/COW.h>

#include <algorithm>
#include <span>

namespace taketurns::pytorch {
namespace {

size_t bytes_needed_by(const at::Tensor& tensor) {
  return at::detail::computeStorageNbytes(tensor.sizes(), tensor.strides(), tensor.itemsize(), tensor.storage_offset());
}

bool fits_its_storage(const at::Tensor& tensor) {
  return tensor.numel() == 0 || bytes_needed_by(tensor) <= tensor.storage().nbytes();
}

void check_supported(const at::Tensor& tensor) {
  check_device_of(tensor);
  TORCH_CHECK(!tensor.is_nested(), "taketurns does not support nested tensors");
  TORCH_CHECK(tensor.layout() == at::kStrided, "taketurns takes only dense tensors in this call, and this one is ",
              tensor.layout(), "; use to_dense()");
  TORCH_CHECK(!tensor.is_quantized(), "taketurns does not support quantized tensors");
  TORCH_CHECK(fits_its_storage(tensor), "taketurns got a tensor that needs ", bytes_needed_by(tensor),
              " bytes, but whose storage has been cut to ", tensor.storage().nbytes());
}

void check_writable(const at::Tensor& tensor) {
  check_supported(tensor);
  for (int64_t dimension = 0; dimension < tensor.dim(); ++dimension) {
    TORCH_CHECK(tensor.stride(dimension) != 0 || tensor.size(dimension) < 2 || tensor.numel() == 0,
                "taketurns cannot write to an expanded tensor, whose elements share memory; use clone()");
  }
}

/// PyTorch cannot copy some types, such as packed integers, so their elements are passed off as integers.
at::Tensor copyable(const at::Tensor& tensor) {
  const at::ScalarType type = tensor.scalar_type();
  const bool is_number = c10::isIntegralType(type, true) || c10::isComplexType(type) ||
                         (c10::isFloatingType(type) && tensor.element_size() > 1);
  if (is_number || tensor.element_size() > 2 || tensor.layout() != at::kStrided) return tensor;
  return at::for_blob(tensor.data_ptr(), tensor.sizes())
      .strides(tensor.strides())
      .options(tensor.options().dtype(tensor.element_size() == 1 ? at::kByte : at::kShort))
      .target_device(tensor.device())
      .make_tensor();
}

/// As with the built-in backends, a collective is hidden from autograd and allowed on inference tensors.
void copy_quietly(const at::Tensor& from, const at::Tensor& to) {
  const at::AutoDispatchBelowADInplaceOrView hidden;
  copyable(to).copy_(copyable(from));
}

/// It is on the CPU.
at::Tensor plain_like(const at::Tensor& tensor) { return at::empty(tensor.sizes(), tensor.scalar_type()); }

Input bytes_of(const at::Tensor& tensor) {
  return {static_cast<const std::byte*>(tensor.const_data_ptr()), tensor.nbytes()};
}
Output mutable_bytes_of(const at::Tensor& tensor) {
  return {static_cast<std::byte*>(tensor.mutable_data_ptr()), tensor.nbytes()};
}

/// A sum of int64 needs more than 64 bits, so each is staged as its upper and its lower half.
bool is_summed_in_halves(const at::Tensor& tensor, std::optional<int> divisor) {
  return divisor && tensor.scalar_type() == at::kLong;
}

constexpr int kHalfBits = 32;

void split_into_halves(const at::Tensor& tensor, const at::Tensor& staging) {
  const at::Tensor plain = plain_like(tensor);
  copy_quietly(tensor, plain);
  const at::Tensor halves = staging.is_cpu() ? staging : plain_like(staging);
  auto* half = halves.mutable_data_ptr<int64_t>();
  for (const int64_t value : std::span(plain.const_data_ptr<int64_t>(), plain.numel())) {
    *half++ = value >> kHalfBits;
    *half++ = static_cast<uint32_t>(value);
  }
  copy_quietly(halves, staging);
}

/// The averages that `tensor` is to hold, given the sums in its staging tensor. It takes no memory of a device.
at::Tensor divided(const at::Tensor& sums, int divisor, const at::Tensor& tensor) {
  if (!is_summed_in_halves(tensor, divisor)) return sums.div_(divisor, "trunc");
  TORCH_CHECK(sums.numel() == 2 * tensor.numel(), "taketurns: a tensor was given other data during its collective");
  at::Tensor averages = plain_like(tensor);
  const at::Tensor on_cpu = sums.cpu();
  const auto* halves = on_cpu.const_data_ptr<int64_t>();
  for (int64_t& average : std::span(averages.mutable_data_ptr<int64_t>(), averages.numel())) {
    average = static_cast<int64_t>(((__int128_t{halves[0]} << kHalfBits) + halves[1]) / divisor);
    halves += 2;
  }
  return averages;
}

bool overlaps(const std::map<const std::byte*, const std::byte*>& extents, Input bytes) {
  const auto beyond = extents.lower_bound(bytes.data() + bytes.size());
  return !bytes.empty() && beyond != extents.begin() && std::prev(beyond)->second > bytes.data();
}

DataType reduced_type(const at::Tensor& tensor, Reduction reduction) {
  TORCH_CHECK(!tensor.is_complex() || reduction == Reduction::sum || reduction == Reduction::average,
              "taketurns cannot reduce complex numbers by ", to_string(reduction));
  switch (c10::toRealValueType(tensor.scalar_type())) {
    case at::kBool:
      return DataType::boolean;
    case at::kChar:
      return DataType::int8;
    case at::kByte:
      return DataType::uint8;
    case at::kShort:
      return DataType::int16;
    case at::kUInt16:
      return DataType::uint16;
    case at::kInt:
      return DataType::int32;
    case at::kUInt32:
      return DataType::uint32;
    case at::kLong:
      return DataType::int64;
    case at::kUInt64:
      return DataType::uint64;
    case at::kHalf:
      return DataType::float16;
    case at::kBFloat16:
      return DataType::bfloat16;
    case at::kFloat:
      return DataType::float32;
    case at::kDouble:
      return DataType::float64;
    default:
      TORCH_CHECK(false, "taketurns cannot reduce tensors of type ", tensor.scalar_type());
  }
}

Reduction reduction_of(const c10d::ReduceOp& operation) {
  switch (operation.op_) {
    case c10d::ReduceOp::SUM:
      return Reduction::sum;
    case c10d::ReduceOp::AVG:
      return Reduction::average;
    case c10d::ReduceOp::PRODUCT:
      return Reduction::product;
    case c10d::ReduceOp::MIN:
      return Reduction::min;
    case c10d::ReduceOp::MAX:
      return Reduction::max;
    case c10d::ReduceOp::BAND:
      return Reduction::bit_and;
    case c10d::ReduceOp::BOR:
      return Reduction::bit_or;
    case c10d::ReduceOp::BXOR:
      return Reduction::bit_xor;
    default:
      TORCH_CHECK(false, "taketurns does not support ReduceOp.PREMUL_SUM; scale the tensor and use SUM");
  }
}

}  // namespace

void check_device_of(const at::Tensor& tensor) {
  TORCH_CHECK(tensor.is_cpu() || at::isAccelerator(tensor.device().type()),
              "taketurns takes tensors on the CPU or an accelerator, and this one is on ", tensor.device());
}

Buffers::Arithmetic Buffers::reduce_by(const c10d::ReduceOp& operation, const at::Tensor& tensor, int ranks) {
  const Reduction reduction = reduction_of(operation);
  const DataType type = reduced_type(tensor, reduction);
  const bool fits_int64 = c10::isIntegralType(tensor.scalar_type(), false) && type != DataType::uint64;
  divisor_.reset();
  if (reduction == Reduction::average && type == DataType::boolean) return {type, Reduction::sum};
  if (reduction != Reduction::average || !fits_int64) return {type, reduction};
  divisor_ = ranks;
  return {DataType::int64, Reduction::sum, type};
}

at::DimVector Buffers::staged_sizes(const at::Tensor& tensor, at::IntArrayRef sizes) const {
  at::DimVector staged(sizes);
  if (is_summed_in_halves(tensor, divisor_)) staged.push_back(2);
  return staged;
}

at::Tensor Buffers::staging_for(const at::Tensor& tensor, at::IntArrayRef sizes) const try {
  return at::empty(staged_sizes(tensor, sizes), divisor_ ? tensor.options().dtype(at::kLong) : tensor.options());
} catch (const c10::OutOfMemoryError& error) {
  C10_THROW_ERROR(OutOfMemoryError,
                  c10::str("taketurns: a tensor on ", tensor.device(),
                           " is not contiguous or needs a copy for another reason, and the call has not begun: ",
                           error.what_without_backtrace()));
}

bool Buffers::is_usable_in_place(const at::Tensor& tensor) const {
  return tensor.is_contiguous() && !tensor.is_conj() && !tensor.is_neg() && !divisor_;
}

void Buffers::note_device_of(const at::Tensor& tensor) {
  if (tensor.is_cpu()) return;
  if (!mirror_) {
    TORCH_CHECK(!is_capturing(current_stream(tensor.device())), "taketurns: a call cannot be captured in a graph");
    mirror_ = std::make_shared<Mirror>(tensor.device());
  }
  TORCH_CHECK(tensor.device() == mirror_->device(), "taketurns takes tensors of one accelerator in a call, and got ",
              mirror_->device(), " and ", tensor.device());
  has_staging_ = true;
}

Output Buffers::memory_for(const at::Tensor& tensor, Access access) {
  if (!tensor.is_cpu()) return mirror_->add(tensor, access != Access::write, access != Access::read);
  if (access != Access::read) return mutable_bytes_of(tensor);
  return {const_cast<std::byte*>(bytes_of(tensor).data()), tensor.nbytes()};
}

const at::Tensor& Buffers::use(const at::Tensor& tensor, Access access, at::Tensor staging) {
  note_device_of(tensor);
  has_staging_ |= staging.defined();
  uses_.push_back({tensor, std::move(staging), Footprint(tensor), access, divisor_});
  return uses_.back().staging.defined() ? uses_.back().staging : tensor;
}

Output Buffers::target(const at::Tensor& tensor, Access access) {
  check_writable(tensor);
  results_.push_back(tensor);
  if (!is_usable_in_place(tensor) || overlaps(targets_, mutable_bytes_of(tensor))) {
    return memory_for(use(tensor, access, staging_for(tensor, tensor.sizes())), access);
  }
  const Output bytes = mutable_bytes_of(use(tensor, access));
  if (!bytes.empty()) targets_[bytes.data()] = bytes.data() + bytes.size();
  return memory_for(tensor, access);
}

std::vector<Output> Buffers::written(const Tensors& tensors) {
  std::vector<Output> blocks;
  blocks.reserve(tensors.size());
  for (const at::Tensor& tensor : tensors) blocks.push_back(written(tensor));
  return blocks;
}

Output Buffers::updated_together(const Tensors& tensors) {
  if (tensors.size() == 1) return updated(tensors[0]);
  int64_t count = 0;
  for (const at::Tensor& tensor : tensors) {
    check_writable(tensor);
    count += tensor.numel();
  }
  const at::Tensor all = staging_for(tensors[0], {count});
  int64_t start = 0;
  for (const at::Tensor& tensor : tensors) {
    results_.push_back(tensor);
    use(tensor, Access::update, all.narrow(0, start, tensor.numel()).view(staged_sizes(tensor, tensor.sizes())));
    start += tensor.numel();
  }
  return memory_for(all, Access::update);
}

Output Buffers::shown(const at::Tensor& tensor) {
  const Input bytes = read(results_.emplace_back(tensor));
  return {const_cast<std::byte*>(bytes.data()), bytes.size()};
}

Input Buffers::read(const at::Tensor& tensor, const std::byte* in_place, size_t offset) {
  check_supported(tensor);
  if (mirror_) in_place = mirror_->home_of(in_place);
  // A later write to a lazy clone would give it new memory, and leave this to its source.
  const bool is_shared = c10::impl::cow::is_cow_data_ptr(tensor.storage().data_ptr());
  const bool usable = is_usable_in_place(tensor) && !is_shared &&
                      (bytes_of(tensor).data() + offset == in_place || !overlaps(targets_, bytes_of(tensor)));
  return memory_for(use(tensor, Access::read, usable ? at::Tensor() : staging_for(tensor, tensor.sizes())),
                    Access::read);
}

std::vector<Input> Buffers::read(const Tensors& tensors) {
  std::vector<Input> blocks;
  blocks.reserve(tensors.size());
  for (const at::Tensor& tensor : tensors) blocks.push_back(read(tensor));
  return blocks;
}

Input Buffers::copy_of(const at::Tensor& tensor) {
  check_supported(tensor);
  TORCH_INTERNAL_ASSERT(tensor.is_cpu());
  return bytes_of(use(tensor, Access::read, staging_for(tensor, tensor.sizes())));
}

void Buffers::derive_result(const at::Tensor& tensor, std::function<at::Tensor()> compute) {
  // The tensor's current entries are replaced outside the group's order, so they are treated as staged.
  has_staging_ = true;
  note_device_of(tensor);
  for (const at::Tensor& part : {tensor._indices(), tensor._values()})
    uses_.push_back({part, part, Footprint(part), Access::replace});
  // It stands for the tensor itself, which may have no entries.
  uses_.push_back({tensor, tensor, Footprint(std::as_bytes(std::span(tensor.unsafeGetTensorImpl(), 1))),
                   Access::replace, std::nullopt, Place(), c10::Storage()});
  results_ = {tensor};
  compute_result_ = std::move(compute);
}

void Buffers::copy_in() const {
  for (const Use& use : uses_) {
    if (!use.staging.defined() || (use.access != Access::read && use.access != Access::update)) continue;
    is_summed_in_halves(use.tensor, use.divisor) ? split_into_halves(use.tensor, use.staging)
                                                 : copy_quietly(use.tensor, use.staging);
  }
  if (mirror_) mirror_->mark_start();
}

std::vector<c10::Storage> Buffers::take_storages() const {
  std::vector<c10::Storage> storages;
  storages.reserve(uses_.size());
  for (const Use& use : uses_) {
    if (use.storage) storages.push_back(std::move(use.storage));
  }
  std::ranges::sort(storages, {}, &c10::Storage::unsafeGetStorageImpl);
  storages.erase(std::ranges::unique(storages, {}, &c10::Storage::unsafeGetStorageImpl).begin(), storages.end());
  return storages;
}

void Buffers::write_back(const std::function<bool(Duration)>& gives_up) const {
  for (const Use& use : uses_) {
    if (use.access != Access::write && use.access != Access::update) continue;
    TORCH_CHECK(use.staging.defined() ? fits_its_storage(use.tensor) : use.place.is_valid(), Place::kLoss);
  }
  if (!mirror_) return has_staging_ ? copy_out() : void();
  const BesideCaptures relaxed;
  mirror_->finish();
  if (std::ranges::none_of(uses_, [](const Use& use) { return use.staging.defined() && use.is_written(); })) return;
  const c10::StreamGuard guard(mirror_->idle_stream());
  const auto settle = [&] { return await_stream(guard.current_stream(), gives_up); };
  try {
    copy_out();
  } catch (const std::exception&) {
    settle();  // The kernels that it has begun still need the tensors.
    throw;
  }
  TORCH_CHECK(settle(), mirror_->device(), " has not copied it within the timeout");
  if (!compute_result_) return;
  // These were allocated for that stream, which could otherwise reuse them while the caller's still needs them.
  for (const at::Tensor& part : {results_[0]._indices(), results_[0]._values()})
    c10::impl::getDeviceGuardImpl(part.device().type())
        ->recordDataPtrOnStream(part.storage().data_ptr(), mirror_->home_stream());
}

void Buffers::copy_out() const {
  // Any thread may do this, and its autocast and dispatch modes must not change the results.
  const c10::impl::ForceDispatchKeyGuard no_modes(c10::default_included_set, c10::default_excluded_set);
  const at::AutoDispatchBelowADInplaceOrView hidden;
  for (const Use& use : uses_) {
    if (!use.staging.defined() || (use.access != Access::write && use.access != Access::update)) continue;
    copy_quietly(use.divisor ? divided(use.staging, *use.divisor, use.tensor) : use.staging, use.tensor);
  }
  if (compute_result_) copy_quietly(compute_result_(), results_[0]);
}

}  // namespace taketurns::pytorch
