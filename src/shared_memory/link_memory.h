#pragma once

#include <memory>

#include "os/descriptor.h"
#include "shared_memory/shared_ring.h"

namespace taketurns {

/// The memory that the two ends of a link share. It has no name in any file system, so it is freed when its last user
/// ends, however that happens.
struct LinkMemory {
  /// The version of this layout and its records. Endpoints with different versions do not find each other, and use UDP.
  static constexpr uint32_t kVersion = 1;

  struct Unmap {
    void operator()(LinkMemory* memory) const;
  };
  using Mapping = std::unique_ptr<LinkMemory, Unmap>;

  /// A memfd for one link, with all its pages reserved and its size sealed, so that using it cannot raise SIGBUS.
  /// Both throw Error(system).
  static Descriptor create();
  /// No forked child gets the mapping.
  static Mapping map(const Descriptor& file);

  RingControl forward_control;
  RingControl reply_control;
  alignas(4096) std::byte forward[1 << 20];  ///< This ring carries the initiator's records.
  std::byte replies[128 << 10];
};

}  // namespace taketurns
