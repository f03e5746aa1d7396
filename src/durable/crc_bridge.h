#pragma once

#include <map>
#include <set>

#include "base/ring.h"
#include "durable/digest.h"

namespace taketurns {

/// Lets a program check its bytes against a stream whose digest is a CRC, with the same extend_digest() as for any
/// other. A CRC is continued as a CRC. While such a stream is open, each fingerprint is computed as a CRC too, and if
/// the stream has had that digest, it is returned in the fingerprint's place. Its fingerprint is then continued beside
/// it, and returned where another stream stands. Any thread may call it.
class CrcBridge {
 public:
  /// The digest is recognized for as long as the handle lives.
  [[nodiscard]] std::shared_ptr<const void> show(uint64_t crc);
  [[nodiscard]] std::shared_ptr<const void> show_fingerprint(uint64_t fingerprint);
  /// The digest is recognized until many others have followed it.
  void note(uint64_t crc);
  uint64_t extend(Crypto& crypto, uint64_t digest, ByteSpan bytes);
  /// Whether these are equal, or the fingerprint and the CRC of one recent result of extend().
  bool are_of_same_bytes(uint64_t a, uint64_t b) const;
  /// Whether extend() has lately computed it as a fingerprint.
  bool is_fingerprint(uint64_t digest) const;

 private:
  static constexpr size_t kMaxRemembered = 65'536;

  /// This needs the lock.
  void remember(uint64_t fingerprint, uint64_t crc);

  size_t handles_ = 0;
  std::multiset<uint64_t> known_;
  Ring<std::multiset<uint64_t>::iterator> noted_;  // Oldest first.
  std::multiset<uint64_t> shown_fingerprints_;
  // Both digests of recent results.
  std::map<uint64_t, uint64_t> crcs_;            // By fingerprint.
  std::map<uint64_t, uint64_t> fingerprints_;    // By CRC.
  Ring<std::pair<uint64_t, uint64_t>> results_;  // Oldest first.
};

}  // namespace taketurns
