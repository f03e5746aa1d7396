#include "durable/digest.h"

#include "durable/crc_bridge.h"

namespace taketurns {

void Digest::advance(Place& place, ByteSpan bytes, uint64_t other_tail_start) const {
  const uint64_t begin = std::exchange(place.bytes, place.bytes + bytes.size());
  place.digest = extend(place.digest, bytes);
  if (kind != DigestKind::crc64 || bytes.empty()) return;
  if (bridge != nullptr) bridge->note(place.digest);
  for (const uint64_t start : {tail_start, other_tail_start}) {
    if (start < begin || start >= place.bytes) continue;
    place.tail = {};
    bytes = bytes.last(std::min(bytes.size(), place.bytes - start));
  }
  place.tail = {place.tail.length + bytes.size(), crypto->extend_digest(place.tail.fingerprint, bytes)};
}

}  // namespace taketurns
