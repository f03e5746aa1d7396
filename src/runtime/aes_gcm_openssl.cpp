#include <openssl/err.h>
#include <openssl/evp.h>

#include "runtime/ciphers.h"

namespace taketurns {
namespace {

class OpenSslCipher final : public Cipher {
 public:
  explicit OpenSslCipher(const Secret& key) {
    require_openssl(context_ &&
                    EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, octets(key.data()), nullptr, 1) == 1);
  }

  void seal(uint64_t nonce, ByteSpan header, ByteSpan plain, std::byte* out) override {
    transform(true, nonce, header, plain, out);
    require_openssl(finish() &&
                    EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, out + plain.size()) == 1);
  }

  bool open(uint64_t nonce, ByteSpan header, ByteSpan sealed, std::byte* out) override {
    if (sealed.size() < kTagSize) return false;
    transform(false, nonce, header, sealed.first(sealed.size() - kTagSize), out);
    auto* tag = const_cast<std::byte*>(sealed.last(kTagSize).data());
    require_openssl(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag) == 1);
    return finish();
  }

 private:
  void transform(bool encrypt, uint64_t nonce, ByteSpan header, ByteSpan in, std::byte* out) {
    require_openssl(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, iv_of(nonce).data(), encrypt) == 1);
    update(header, nullptr);
    update(in, out);
  }

  void update(ByteSpan in, std::byte* out) {
    if (in.empty()) return;  // OpenSSL reads a null input as the end of the message.
    int written = 0;
    require_openssl(
        EVP_CipherUpdate(context_.get(), octets(out), &written, octets(in.data()), static_cast<int>(in.size())) == 1);
  }

  bool finish() {
    uint8_t nothing[EVP_MAX_BLOCK_LENGTH];
    int written = 0;
    return EVP_CipherFinal_ex(context_.get(), nothing, &written) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

}  // namespace

std::unique_ptr<Cipher> make_openssl_cipher(const Secret& key) { return std::make_unique<OpenSslCipher>(key); }

void require_openssl(bool succeeded) {
  if (succeeded) return;
  char cause[256];
  ERR_error_string_n(ERR_get_error(), cause, sizeof cause);
  throw Error(ErrorCode::system, std::string("OpenSSL failed: ") + cause);
}

}  // namespace taketurns
