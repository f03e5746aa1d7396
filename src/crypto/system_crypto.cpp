#include "crypto/system_crypto.h"

#include <sys/random.h>

#include <functional>
#include <map>
#include <vector>

#include "crypto/fingerprint.h"
#include "crypto/libgcrypt.h"
#include "crypto/ocb_cipher.h"
#include "os/descriptor.h"

namespace taketurns {
namespace {

/// Reuses one Diffie-Hellman secret for all of an endpoint's handshakes, and caches the result for each peer. Drawing
/// a secret and agreeing on one each block the endpoint for about a millisecond. Sessions still differ by their nonces.
class ReusedExchange {
 public:
  const KeyExchange::Share& share() const { return exchange_.share(); }
  bool is_full() const { return agreed_.size() >= kMaxPeers; }

  Secret agree(ByteSpan peer_share) {
    std::vector<std::byte> peer(peer_share.begin(), peer_share.end());
    if (const auto known = agreed_.find(peer); known != agreed_.end()) return known->second;
    const Secret secret = exchange_.agree(peer_share).bytes;
    if (!is_full()) agreed_.emplace(std::move(peer), secret);
    return secret;
  }

 private:
  static constexpr size_t kMaxPeers = 16'384;

  KeyExchange exchange_;
  std::map<std::vector<std::byte>, Secret> agreed_;
};

/// Returns the SHA-256 of one block that holds the masked key, followed by the message.
Secret hash_after_key(const Secret& key, std::byte mask, ByteSpan message) {
  std::array<std::byte, 64> block;
  block.fill(mask);
  for (size_t index = 0; index < key.size(); ++index) block[index] ^= key[index];
  const std::array parts{gcry_buffer_t{.len = block.size(), .data = block.data()},
                         gcry_buffer_t{.len = message.size(), .data = const_cast<std::byte*>(message.data())}};
  Secret hash;
  require_libgcrypt(gcry_md_hash_buffers(GCRY_MD_SHA256, 0, hash.data(), parts.data(), parts.size()));
  return hash;
}

class SystemCrypto final : public Crypto {
 public:
  std::unique_ptr<Cipher> make_cipher(const Secret& key) override { return make_ocb_cipher(key); }

  // This is HMAC-SHA-256. Libgcrypt's own allocates, and ends the process if that fails.
  Secret authenticate(const Secret& key, ByteSpan message) override {
    start_libgcrypt();
    return hash_after_key(key, std::byte{0x5c}, hash_after_key(key, std::byte{0x36}, message));
  }

  void randomize(std::span<std::byte> bytes) override {
    while (!bytes.empty()) {
      bytes = bytes.subspan(checked(TEMP_FAILURE_RETRY(getrandom(bytes.data(), bytes.size(), 0)), "getrandom"));
    }
  }

  uint64_t extend_digest(uint64_t digest, ByteSpan bytes) override { return extend_fingerprint(digest, bytes); }

  std::optional<EphemeralKey> make_ephemeral_key() override {
    if (!exchange_ || exchange_->is_full()) exchange_ = std::make_shared<ReusedExchange>();
    return EphemeralKey{exchange_->share(), std::bind_front(&ReusedExchange::agree, exchange_)};
  }

 private:
  std::shared_ptr<ReusedExchange> exchange_;
};

}  // namespace

std::unique_ptr<Crypto> make_system_crypto() { return std::make_unique<SystemCrypto>(); }

}  // namespace taketurns
