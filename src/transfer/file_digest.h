#pragma once

#include "transfer/file.h"

namespace taketurns::transfer {

/// Describes a whole file.
struct Contents {
  uint64_t size = 0;
  uint64_t digest = 0;  ///< Its fingerprint.

  Cursor end() const { return {.bytes = size, .digest = digest, .ended = true}; }
  bool operator==(const Contents&) const = default;
};

/// Returns `digest` continued over the file's bytes from `begin` to `end`. Several threads read what the kernel has
/// cached, and one reads the rest in order.
uint64_t digest_range(const File& file, DigestKind kind, uint64_t digest, uint64_t begin, uint64_t end);

/// Returns the digest of the file's first `size` bytes as the disk holds them. After a failed write, the kernel's cache
/// can show bytes that never got there, and it keeps those that any process has mapped.
uint64_t digest_on_disk(const File& file, DigestKind kind, uint64_t size);

}  // namespace taketurns::transfer
