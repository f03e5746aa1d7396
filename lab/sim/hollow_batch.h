// A batch of datagrams without the payloads that hollow crypto never reads.
#pragma once

#include <span>

#include "platform/platform.h"

namespace taketurns::sim {

/// Hollowing makes a batch longer by at most this.
inline constexpr size_t kHollowingOverhead = 4;

/// Writes the hollow form of `batch`, whose datagrams begin every `stride` bytes, and returns it. `out` must have room.
ByteSpan hollow_out(ByteSpan batch, size_t stride, std::byte* out);

/// Puts each byte of a hollow form back at its place in `batch`, and leaves the payloads as they are.
void fill_in(ByteSpan hollow, std::byte* batch);

}  // namespace taketurns::sim
