#pragma once

#include <cstring>

#include "durable/digest.h"
#include "platform/platform.h"

namespace taketurns {

inline constexpr size_t kStateCopySize = 128;

/// Gives an edited copy in a state file the checksum that makes it sound.
inline void fix_checksum(const std::string& file, std::span<std::byte> copy) {
  const std::span body = copy.first(kStateCopySize).subspan(sizeof(uint64_t));
  const uint64_t sum = extend_crc(extend_crc(0, std::as_bytes(std::span(file))), body);
  std::memcpy(copy.data(), &sum, sizeof sum);
}

}  // namespace taketurns
