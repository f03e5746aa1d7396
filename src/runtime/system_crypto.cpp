#include "runtime/system_crypto.h"

#include <isa-l/crc64.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include "runtime/ciphers.h"

namespace taketurns {
namespace {

class SystemCrypto final : public Crypto {
 public:
  std::unique_ptr<Cipher> make_cipher(const Secret& key) override {
#ifdef __x86_64__
    return make_ipsec_mb_cipher(key);
#else
    return make_openssl_cipher(key);
#endif
  }

  std::unique_ptr<Cipher> make_bulk_cipher(const Secret& key) override { return make_ocb_cipher(key); }
  // OCB costs more to start and less for each byte, by far so where GCM has no AVX-512 to work with.
  size_t least_bulk_payload() const override {
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx512f")) return 4096;
#endif
    return 768;
  }

  Secret authenticate(const Secret& key, ByteSpan message) override {
    Secret tag;
    require_openssl(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), octets(message.data()), message.size(),
                         octets(tag.data()), nullptr) != nullptr);
    return tag;
  }

  void randomize(std::span<std::byte> bytes) override {
    require_openssl(RAND_bytes_ex(nullptr, octets(bytes.data()), bytes.size(), 0) == 1);
  }

  uint64_t extend_digest(uint64_t digest, ByteSpan bytes) override {
    return crc64_ecma_refl(digest, octets(bytes.data()), bytes.size());
  }
};

}  // namespace

std::unique_ptr<Crypto> make_system_crypto() { return std::make_unique<SystemCrypto>(); }

}  // namespace taketurns
