#include "crypto/ocb_cipher.h"

#include "base/prefetch.h"
#include "crypto/libgcrypt.h"

namespace taketurns {
namespace {

constexpr size_t kKeySize = 16;
// A core can have about this much on its way from memory. Asking for more at once would stall it.
constexpr size_t kPrefetchStep = 3072;
constexpr size_t kFullPacket = 1024;

// A full packet is most likely part of a long message, which is not in the cache. Fetching the message's next page
// overlaps that wait with the cipher's work. The address need not be valid.
void prefetch_next_page(const std::byte* plain, size_t length) {
  constexpr uintptr_t kPage = 4096;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const auto* const ahead = reinterpret_cast<const std::byte*>(reinterpret_cast<uintptr_t>(plain) + kPage);
  prefetch({ahead, length});
}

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
    size_t done = 0;
    do {
      const size_t step = std::min(plain.size() - done, kPrefetchStep);
      if (plain.size() >= kFullPacket) prefetch_next_page(plain.data() + done, step);
      if (done + step == plain.size()) require_libgcrypt(gcry_cipher_final(handle_.get()));
      require_libgcrypt(gcry_cipher_encrypt(handle_.get(), out + done, step, plain.data() + done, step));
      done += step;
    } while (done < plain.size());
    require_libgcrypt(gcry_cipher_gettag(handle_.get(), out + plain.size(), kTagSize));
  }

  bool open(uint64_t nonce, ByteSpan header, ByteSpan sealed, std::byte* out) override {
    if (sealed.size() < kTagSize) return false;
    const size_t length = sealed.size() - kTagSize;
    begin(nonce, header);
    if (length >= kFullPacket) prefetch_next_page(out, std::min(length, kPrefetchStep));
    require_libgcrypt(gcry_cipher_final(handle_.get()));
    require_libgcrypt(gcry_cipher_decrypt(handle_.get(), out, length, sealed.data(), length));
    return gcry_cipher_checktag(handle_.get(), sealed.data() + length, kTagSize) == 0;
  }

 private:
  void begin(uint64_t nonce, ByteSpan header) {
    const auto iv = iv_of(nonce);
    require_libgcrypt(gcry_cipher_setiv(handle_.get(), iv.data(), iv.size()));
    require_libgcrypt(gcry_cipher_authenticate(handle_.get(), header.data(), header.size()));
  }

  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_hd_t)> handle_{nullptr, gcry_cipher_close};
};

}  // namespace

std::unique_ptr<Cipher> make_ocb_cipher(const Secret& key) { return std::make_unique<OcbCipher>(key); }

}  // namespace taketurns
