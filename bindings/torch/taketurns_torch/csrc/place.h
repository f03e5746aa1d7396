#pragma once

#include <ATen/core/Tensor.h>

#include <span>

namespace taketurns::pytorch {

/// Where a contiguous tensor's bytes were at its call. resize_() and share_memory_() give a storage other memory and
/// free the old, so keeping the storage does not keep that. Its owner must keep the storage.
class Place {
 public:
  static constexpr const char* kLoss = "a tensor's storage was moved or shrunk before its call had finished with it";

  Place() = default;
  explicit Place(const at::Tensor& tensor)
      : storage_(tensor.storage().unsafeGetStorageImpl()),
        start_(static_cast<const std::byte*>(storage_->data())),
        offset_(tensor.storage_offset() * tensor.itemsize()),
        size_(tensor.nbytes()) {}

  bool is_valid() const { return size_ == 0 || (storage_->data() == start_ && storage_->nbytes() >= offset_ + size_); }
  size_t size() const { return size_; }
  /// Use these two only while it is valid.
  std::span<std::byte> bytes() const { return {const_cast<std::byte*>(start_) + offset_, size_}; }
  const c10::DataPtr& allocation() const { return storage_->data_ptr(); }

 private:
  const c10::StorageImpl* storage_ = nullptr;
  const std::byte* start_ = nullptr;
  size_t offset_ = 0;
  size_t size_ = 0;
};

}  // namespace taketurns::pytorch
