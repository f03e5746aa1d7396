// Memory that a device reads while it is being written. Under NCCL's LL protocol a GPU takes each 8 bytes as soon as
// their second half shows a flag. Under LL128 it takes each 128 bytes as soon as their last 8 do.
#pragma once

#include <cstddef>
#include <span>

namespace taketurns {

inline constexpr size_t kFlaggedLine = 128;

constexpr size_t whole_lines(size_t size) { return size - size % kFlaggedLine; }

/// Copies bytes that begin at a line's start, so that no flag shows before its data: each aligned 8 bytes show at once,
/// a line's last 8 show after the rest of it, and all of them show before any later store.
void publish_lines(std::span<const std::byte> from, std::byte* to);

}  // namespace taketurns
