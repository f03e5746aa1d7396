// Fits the handles of two inner listeners into the space that NCCL has for one.
#pragma once

#include "nccl_classes/schedule.h"

namespace taketurns::nccl::classes {

struct alignas(std::max_align_t) InnerHandle {
  std::array<uint8_t, kHandleSize> bytes{};
  bool operator==(const InnerHandle&) const = default;
};

struct Handle {
  /// The last byte is the version of the handle and of the announcements.
  static constexpr std::array<char, 4> kMagic{'T', 'T', 'c', 2};

  /// Inner handles are mostly zeros, and two of one device are mostly alike. Throws Error(incompatible) for others.
  static Handle pack(const ByClass<InnerHandle>& inner);
  /// Throws Error(incompatible) unless pack() made this.
  ByClass<InnerHandle> unpack() const;

  std::array<char, 4> magic = kMagic;
  /// The sender numbers its attempt here, since NCCL passes the same handle until the connection is made.
  uint32_t attempt = 0;
  /// The first handle, then the XOR of both. Each run is a count of zeros, a count of other bytes, and those bytes.
  std::array<uint8_t, kHandleSize - 8> runs{};
};
static_assert(sizeof(Handle) == kHandleSize);

}  // namespace taketurns::nccl::classes
