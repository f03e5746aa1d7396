#pragma once

#include <isa-l/crc64.h>

#include <cstring>

#include "platform/platform.h"

namespace taketurns {

inline constexpr size_t kStateCopySize = 128;

/// Gives an edited copy in a state file the checksum that makes it sound.
inline void fix_checksum(const std::string& file, std::span<std::byte> copy) {
  const std::span body = copy.first(kStateCopySize).subspan(sizeof(uint64_t));
  uint64_t sum = crc64_ecma_refl(0, reinterpret_cast<const uint8_t*>(file.data()), file.size());
  sum = crc64_ecma_refl(sum, reinterpret_cast<const uint8_t*>(body.data()), body.size());
  std::memcpy(copy.data(), &sum, sizeof sum);
}

}  // namespace taketurns
