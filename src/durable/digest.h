#pragma once

#include <lzma.h>

#include "platform/platform.h"
#include "taketurns/stream.h"

namespace taketurns {

/// Every fingerprint is below this, so a larger digest is the CRC of a release before 0.3.
inline constexpr uint64_t kFingerprintLimit = uint64_t{1} << 52;

/// Continues a CRC-64/XZ, which starts at zero.
inline uint64_t extend_crc(uint64_t crc, ByteSpan bytes) {
  return lzma_crc64(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(), crc);
}
/// It is the same in every release, so it may be stored.
inline uint64_t crc_of(std::string_view text) { return extend_crc(0, std::as_bytes(std::span(text))); }

/// The function behind one stream's Cursor::digest.
struct Digest {
  Crypto* crypto = nullptr;  ///< An ephemeral stream has none, and keeps no digest.

  explicit operator bool() const { return crypto != nullptr; }
  /// Moves the place past these bytes.
  void advance(Cursor& place, ByteSpan bytes) const {
    place.bytes += bytes.size();
    place.digest = crypto->extend_digest(place.digest, bytes);
  }
};

}  // namespace taketurns
