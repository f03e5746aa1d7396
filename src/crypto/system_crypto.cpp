#include "crypto/system_crypto.h"

#include <mbedtls/md.h>
#include <sys/random.h>

#include <functional>
#include <map>
#include <vector>

#include "crypto/fingerprint.h"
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

class SystemCrypto final : public Crypto {
 public:
  std::unique_ptr<Cipher> make_cipher(const Secret& key) override { return make_ocb_cipher(key); }

  // Libgcrypt's HMAC would end the process if it found no memory, which is the only way for this one to fail.
  Secret authenticate(const Secret& key, ByteSpan message) override {
    Secret tag;
    if (mbedtls_md_hmac(mbedtls_md_info_from_type(MBEDTLS_MD_SHA256), octets(key.data()), key.size(),
                        octets(message.data()), message.size(), octets(tag.data())) != 0) {
      throw std::bad_alloc();
    }
    return tag;
  }

  void randomize(std::span<std::byte> bytes) override {
    while (!bytes.empty()) {
      bytes = bytes.subspan(checked(TEMP_FAILURE_RETRY(getrandom(bytes.data(), bytes.size(), 0)), "getrandom"));
    }
  }

  uint64_t extend_digest(uint64_t digest, ByteSpan bytes) override { return extend_fingerprint(digest, bytes); }
  uint64_t join_digests(uint64_t first, uint64_t second, uint64_t second_length) override {
    return join_fingerprints(first, second, second_length);
  }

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
