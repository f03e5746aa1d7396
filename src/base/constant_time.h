#pragma once

#include <cstddef>
#include <span>

namespace taketurns {

/// Compares tags and cookies. An early return would tell a forger how many bytes are right.
bool equal_in_constant_time(std::span<const std::byte, 16> a, std::span<const std::byte, 16> b);

}  // namespace taketurns
