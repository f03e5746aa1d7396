#include "protocol/crc_bridge.h"

#include <pthread.h>

#include <mutex>

namespace taketurns {
namespace {

// All bridges share it, so that each fork can wait for it. A forked child may still compute digests.
constinit std::mutex mutex;
[[maybe_unused]] const int kAtLoading =
    pthread_atfork([] { mutex.lock(); }, [] { mutex.unlock(); }, [] { mutex.unlock(); });

}  // namespace

std::shared_ptr<const void> CrcBridge::show(uint64_t crc) {
  std::unique_lock lock(mutex);
  const auto entry = known_.insert(crc);
  ++handles_;
  lock.unlock();
  const auto hide = [this, entry](const void*) {
    const std::lock_guard guard(mutex);
    known_.erase(entry);
    if (--handles_ > 0) return;
    known_.clear();
    noted_.clear();
  };
  return {this, hide};
}

void CrcBridge::note(uint64_t crc) {
  const std::lock_guard lock(mutex);
  noted_.push_back(known_.insert(crc));
  if (noted_.size() > kMaxRemembered) known_.erase(noted_.pop_front());
}

uint64_t CrcBridge::extend(Crypto& crypto, uint64_t digest, ByteSpan bytes) {
  if (bytes.empty()) return digest;
  std::unique_lock lock(mutex);
  const bool is_crc = digest >= kFingerprintLimit || (digest != 0 && known_.contains(digest));
  const bool follows_crc = handles_ > 0;
  const uint64_t crc_before = crc_beside(digest).value_or(digest);
  lock.unlock();
  if (is_crc) {
    const uint64_t crc = extend_crc(digest, bytes);
    if (crc < kFingerprintLimit) note(crc);
    return crc;
  }
  const uint64_t fingerprint = crypto.extend_digest(digest, bytes);
  if (!follows_crc) return fingerprint;
  const uint64_t crc = extend_crc(crc_before, bytes);
  lock.lock();
  if (crcs_.insert_or_assign(fingerprint, crc).second) results_.push_back(fingerprint);
  if (results_.size() > kMaxRemembered) crcs_.erase(results_.pop_front());
  return known_.contains(crc) ? crc : fingerprint;
}

bool CrcBridge::are_of_same_bytes(uint64_t a, uint64_t b) const {
  const std::lock_guard lock(mutex);
  return a == b || crc_beside(a) == b || crc_beside(b) == a;
}

std::optional<uint64_t> CrcBridge::crc_beside(uint64_t fingerprint) const {
  const auto found = crcs_.find(fingerprint);
  return found != crcs_.end() ? std::optional(found->second) : std::nullopt;
}

}  // namespace taketurns
