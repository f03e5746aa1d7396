#include "runtime/system_crypto.h"

#include <isa-l/crc64.h>
#include <sys/random.h>

#include "runtime/descriptor.h"
#include "runtime/libgcrypt.h"
#include "runtime/ocb_cipher.h"

namespace taketurns {
namespace {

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
    const KeyExchange exchange;
    return EphemeralKey{exchange.share(), [exchange](ByteSpan peer_share) { return exchange.agree(peer_share).bytes; }};
  }
};

}  // namespace

std::unique_ptr<Crypto> make_system_crypto() { return std::make_unique<SystemCrypto>(); }

}  // namespace taketurns
