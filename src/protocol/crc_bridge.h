#pragma once

#include <map>
#include <mutex>
#include <set>

#include "protocol/digest.h"
#include "protocol/ring.h"

namespace taketurns {

/// Lets a program check its source against a stream whose digest is a CRC, with the same extend_digest() as for any
/// other. While such a stream is open, each result is computed as a CRC too. If that is the digest of a cursor that the
/// stream has shown, it is returned in the fingerprint's place. Any thread may call it.
class CrcBridge {
 public:
  /// The digest is recognized for as long as the handle lives.
  [[nodiscard]] std::shared_ptr<const void> show(uint64_t crc);
  uint64_t extend(Crypto& crypto, uint64_t digest, ByteSpan bytes);
  /// The CRC of the bytes that a recent result of extend() stands for, or else `digest` itself.
  uint64_t crc_for(uint64_t digest) const;

 private:
  static constexpr size_t kMaxResults = 65'536;

  mutable std::mutex mutex_;
  std::multiset<uint64_t> shown_;
  std::map<uint64_t, uint64_t> crcs_;  // By fingerprint.
  Ring<uint64_t> results_;             // The same fingerprints, oldest first.
};

}  // namespace taketurns
