#include "protocol/crc_bridge.h"

namespace taketurns {

std::shared_ptr<const void> CrcBridge::show(uint64_t crc) {
  std::unique_lock lock(mutex_);
  const auto entry = shown_.insert(crc);
  lock.unlock();
  const auto hide = [this, entry](const void*) {
    const std::lock_guard guard(mutex_);
    shown_.erase(entry);
  };
  return {this, hide};
}

uint64_t CrcBridge::extend(Crypto& crypto, uint64_t digest, ByteSpan bytes) {
  const uint64_t fingerprint = crypto.extend_digest(digest, bytes);
  if (const std::lock_guard lock(mutex_); shown_.empty() || bytes.empty()) return fingerprint;
  const uint64_t crc = extend_crc(crc_for(digest), bytes);
  const std::lock_guard lock(mutex_);
  if (shown_.contains(crc)) return crc;
  if (crcs_.insert_or_assign(fingerprint, crc).second) results_.push_back(fingerprint);
  if (results_.size() > kMaxResults) crcs_.erase(results_.pop_front());
  return fingerprint;
}

uint64_t CrcBridge::crc_for(uint64_t digest) const {
  const std::lock_guard lock(mutex_);
  const auto found = crcs_.find(digest);
  return found != crcs_.end() ? found->second : digest;
}

}  // namespace taketurns
