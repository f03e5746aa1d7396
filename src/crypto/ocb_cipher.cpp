#include "crypto/ocb_cipher.h"

#include "crypto/libgcrypt.h"

namespace taketurns {
namespace {

constexpr size_t kKeySize = 16;

class OcbCipher final : public Cipher {
 public:
  explicit OcbCipher(const Secret& key) {
    start_libgcrypt();
    gcry_cipher_hd_t opened = nullptr;
    require_libgcrypt(gcry_cipher_open(&opened, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0));
    handle_.reset(opened);
    require_libgcrypt(gcry_cipher_setkey(opened, key.data(), kKeySize));
  }

  void seal(uint64_t nonce, ByteSpan header, ByteSpan plain, std::byte* out) override {
    begin(nonce, header);
    require_libgcrypt(gcry_cipher_encrypt(handle_.get(), out, plain.size(), plain.data(), plain.size()));
    require_libgcrypt(gcry_cipher_gettag(handle_.get(), out + plain.size(), kTagSize));
  }

  bool open(uint64_t nonce, ByteSpan header, ByteSpan sealed, std::byte* out) override {
    if (sealed.size() < kTagSize) return false;
    const size_t length = sealed.size() - kTagSize;
    begin(nonce, header);
    require_libgcrypt(gcry_cipher_decrypt(handle_.get(), out, length, sealed.data(), length));
    return gcry_cipher_checktag(handle_.get(), sealed.data() + length, kTagSize) == 0;
  }

 private:
  void begin(uint64_t nonce, ByteSpan header) {
    const auto iv = iv_of(nonce);
    require_libgcrypt(gcry_cipher_setiv(handle_.get(), iv.data(), iv.size()));
    require_libgcrypt(gcry_cipher_authenticate(handle_.get(), header.data(), header.size()));
    require_libgcrypt(gcry_cipher_final(handle_.get()));
  }

  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_hd_t)> handle_{nullptr, gcry_cipher_close};
};

}  // namespace

std::unique_ptr<Cipher> make_ocb_cipher(const Secret& key) { return std::make_unique<OcbCipher>(key); }

}  // namespace taketurns
