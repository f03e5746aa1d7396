#pragma once

#include "transfer/file.h"

namespace taketurns::transfer {

/// Returns `digest` continued over the file's bytes from `begin` to `end`. Several threads read what the kernel has
/// cached, and one reads the rest in order.
uint64_t digest_range(const File& file, DigestKind kind, uint64_t digest, uint64_t begin, uint64_t end);

}  // namespace taketurns::transfer
