#pragma once

#include "durable/digest.h"

namespace taketurns {

/// How far an application has come in showing a sender its source. It is a value, so that bytes which are slow to read
/// can be digested with no lock held.
struct SourceReading {
  /// `extend` continues a fingerprint, as Transport::extend_digest() does.
  void read(ByteSpan more, const auto& extend) {
    const size_t old = bytes < crc_bytes ? std::min<uint64_t>(more.size(), crc_bytes - bytes) : 0;
    if (old > 0) digest = extend_crc(digest, more.first(old));
    digest = extend(digest, more.subspan(old));
    bytes += more.size();
  }

  uint64_t digest = 0;
  uint64_t bytes = 0;
  uint64_t crc_bytes = 0;     // See SavedState.
  bool is_from_start = true;  // Otherwise it went on from a digest that this sender has not seen being made.
};

}  // namespace taketurns
