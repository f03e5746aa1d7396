#include "durable/crc_bridge.h"

#include <pthread.h>

#include <mutex>

namespace taketurns {
namespace {

// All bridges share it, so that each fork can wait for it. A forked child may still compute digests.
constinit std::mutex mutex;
[[maybe_unused]] const int kAtLoading =
    pthread_atfork([] { mutex.lock(); }, [] { mutex.unlock(); }, [] { mutex.unlock(); });

std::optional<uint64_t> beside(const std::map<uint64_t, uint64_t>& others, uint64_t digest) {
  const auto found = others.find(digest);
  return found != others.end() ? std::optional(found->second) : std::nullopt;
}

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

std::shared_ptr<const void> CrcBridge::show_fingerprint(uint64_t fingerprint) {
  std::unique_lock lock(mutex);
  const auto entry = shown_fingerprints_.insert(fingerprint);
  lock.unlock();
  const auto hide = [this, entry](const void*) {
    const std::lock_guard guard(mutex);
    shown_fingerprints_.erase(entry);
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
  // A stream with a CRC may have been opened at a fingerprint, which only its computation here tells from a small CRC.
  const bool is_crc =
      digest >= kFingerprintLimit || (digest != 0 && known_.contains(digest) && !crcs_.contains(digest));
  const bool needs_crc = is_crc || handles_ > 0;
  const uint64_t crc_before = is_crc ? digest : beside(crcs_, digest).value_or(digest);
  const std::optional<uint64_t> fingerprint_before = is_crc ? beside(fingerprints_, digest) : digest;
  lock.unlock();
  const uint64_t fingerprint = fingerprint_before ? crypto.extend_digest(*fingerprint_before, bytes) : 0;
  if (!needs_crc) return fingerprint;
  const uint64_t crc = extend_crc(crc_before, bytes);
  lock.lock();
  if (fingerprint_before) remember(fingerprint, crc);
  if (known_.contains(crc)) return crc;
  if (!is_crc || (fingerprint_before && shown_fingerprints_.contains(fingerprint))) return fingerprint;
  lock.unlock();
  if (crc < kFingerprintLimit) note(crc);
  return crc;
}

bool CrcBridge::are_of_same_bytes(uint64_t a, uint64_t b) const {
  const std::lock_guard lock(mutex);
  return a == b || beside(crcs_, a) == b || beside(crcs_, b) == a;
}

bool CrcBridge::is_fingerprint(uint64_t digest) const {
  const std::lock_guard lock(mutex);
  return crcs_.contains(digest);
}

void CrcBridge::remember(uint64_t fingerprint, uint64_t crc) {
  if (crcs_.insert_or_assign(fingerprint, crc).second) results_.push_back({fingerprint, crc});
  fingerprints_.insert_or_assign(crc, fingerprint);
  if (results_.size() <= kMaxRemembered) return;
  const auto [old_fingerprint, old_crc] = results_.pop_front();
  crcs_.erase(old_fingerprint);
  if (beside(fingerprints_, old_crc) == old_fingerprint) fingerprints_.erase(old_crc);
}

}  // namespace taketurns
