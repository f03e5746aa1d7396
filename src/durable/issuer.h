// Cursor::issuer of a received message. Its low bits name the incarnation. If the stream has a version, the others seal
// that to the place, so that the cursor vouches for its bytes even where no state folder is left.
#pragma once

#include "durable/digest.h"

namespace taketurns {

inline constexpr uint64_t kIncarnationOfIssuer = 0xffff'ffff;

inline bool is_same_incarnation(uint64_t issuer, uint64_t other) {
  return ((issuer ^ other) & kIncarnationOfIssuer) == 0;
}

/// `stream` is a checksum of the stream's and the receiver's names, since workers may share a version.
inline uint64_t sealed_issuer(uint64_t incarnation, uint64_t stream, uint64_t version, const Cursor& place) {
  const std::array<uint64_t, 3> sealed{version, place.bytes, place.digest};
  const uint64_t seal = extend_crc(stream, std::as_bytes(std::span(sealed)));
  return (incarnation & kIncarnationOfIssuer) | (seal & Cursor::kMaxIssuer & ~kIncarnationOfIssuer);
}

}  // namespace taketurns
