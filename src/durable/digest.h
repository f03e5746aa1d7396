#pragma once

#include <isa-l/crc64.h>

#include "platform/platform.h"
#include "wire/place.h"

namespace taketurns {

class CrcBridge;

/// Every fingerprint is below this, and only one CRC in 4,096 is. So a cursor nearly always shows which it holds.
inline constexpr uint64_t kFingerprintLimit = uint64_t{1} << 52;

/// Continues a CRC-64/XZ, which starts at zero.
inline uint64_t extend_crc(uint64_t crc, ByteSpan bytes) {
  return crc64_ecma_refl(crc, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
}

/// The function behind one stream's Cursor::digest.
struct Digest {
  Crypto* crypto = nullptr;  ///< An ephemeral stream has none, and keeps no digest.
  DigestKind kind = DigestKind::fingerprint;
  CrcBridge* bridge = nullptr;  ///< It is told of each CRC.
  uint64_t tail_start = 0;      ///< The peer's tails start at this byte.

  explicit operator bool() const { return crypto != nullptr; }
  uint64_t extend(uint64_t digest, ByteSpan bytes) const {
    return kind == DigestKind::crc64 ? extend_crc(digest, bytes) : crypto->extend_digest(digest, bytes);
  }
  /// Moves the place past these bytes. Its tail starts afresh at `tail_start`, and at `other_tail_start`.
  void advance(Place& place, ByteSpan bytes, uint64_t other_tail_start = 0) const;
};

}  // namespace taketurns
