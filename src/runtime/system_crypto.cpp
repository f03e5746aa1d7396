#include "runtime/system_crypto.h"

#include <isa-l/crc64.h>
#include <sys/random.h>

#include <functional>
#include <map>
#include <vector>

#include "runtime/descriptor.h"
#include "runtime/libgcrypt.h"
#include "runtime/ocb_cipher.h"

namespace taketurns {
namespace {

/// Reuses one Diffie-Hellman secret for all of an endpoint's handshakes, and caches the result for each peer. Libgcrypt
/// blocks the endpoint for 3 ms to draw a secret and 0.5 ms to agree on one. Sessions still differ by their nonces.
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

  Secret authenticate(const Secret& key, ByteSpan message) override {
    start_libgcrypt();
    const auto buffer_of = [](ByteSpan bytes) {
      return gcry_buffer_t{.len = bytes.size(), .data = const_cast<std::byte*>(bytes.data())};
    };
    const std::array parts{buffer_of(key), buffer_of(message)};
    Secret tag;
    require_libgcrypt(gcry_md_hash_buffers(GCRY_MD_SHA256, GCRY_MD_FLAG_HMAC, tag.data(), parts.data(), parts.size()));
    return tag;
  }

  void randomize(std::span<std::byte> bytes) override {
    while (!bytes.empty()) {
      bytes = bytes.subspan(checked(TEMP_FAILURE_RETRY(getrandom(bytes.data(), bytes.size(), 0)), "getrandom"));
    }
  }

  uint64_t extend_digest(uint64_t digest, ByteSpan bytes) override {
    return crc64_ecma_refl(digest, octets(bytes.data()), bytes.size());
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
