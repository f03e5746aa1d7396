#pragma once

#include <cstddef>
#include <span>

namespace taketurns {

/// Copies with non-temporal stores, which go straight to memory. An ordinary store first fetches its cache line, so
/// this saves a third of the traffic if nothing would read the copy from this core's cache. The stores are ordered
/// before all later ones. On processors without AVX2 it is an ordinary copy.
void streaming_copy(std::span<const std::byte> from, std::byte* to);

}  // namespace taketurns
