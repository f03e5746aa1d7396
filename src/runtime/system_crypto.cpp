#include "runtime/system_crypto.h"

#include <isa-l/crc64.h>
#include <sys/random.h>

#include "runtime/ciphers.h"
#include "runtime/descriptor.h"
#include "runtime/libgcrypt.h"

namespace taketurns {
namespace {

class SystemCrypto final : public Crypto {
 public:
  std::unique_ptr<Cipher> make_cipher(const Secret& key) override {
#ifdef __x86_64__
    return make_ipsec_mb_cipher(key);
#else
    return make_portable_gcm_cipher(key);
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
};

}  // namespace

std::unique_ptr<Crypto> make_system_crypto() { return std::make_unique<SystemCrypto>(); }

}  // namespace taketurns
