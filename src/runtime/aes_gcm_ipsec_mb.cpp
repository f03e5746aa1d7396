#include "runtime/ciphers.h"

#ifdef __x86_64__
#include <intel-ipsec-mb.h>

#include "base/constant_time.h"

namespace taketurns {
namespace {

/// The library's routines for this processor. They take no manager, which is large, so it goes once it has chosen.
struct Routines {
  Routines() {
    const std::unique_ptr<IMB_MGR, void (*)(IMB_MGR*)> manager(alloc_mb_mgr(0), free_mb_mgr);
    if (!manager) throw std::bad_alloc();
    IMB_ARCH architecture = IMB_ARCH_NONE;
    init_mb_mgr_auto(manager.get(), &architecture);
    if (architecture == IMB_ARCH_NONE) throw Error(ErrorCode::system, "this processor has no AES instructions");
    expand_key = manager->gcm128_pre;
    encrypt = manager->gcm128_enc;
    decrypt = manager->gcm128_dec;
  }

  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

class IpsecMbCipher final : public Cipher {
 public:
  IpsecMbCipher(const Routines& routines, const Secret& key) : routines_(routines) {
    routines_.expand_key(key.data(), &key_);
  }
  ~IpsecMbCipher() override { imb_clear_mem(&key_, sizeof key_); }

  void seal(uint64_t nonce, ByteSpan header, ByteSpan plain, std::byte* out) override {
    gcm_context_data context;
    routines_.encrypt(&key_, &context, octets(out), octets(plain.data()), plain.size(), iv_of(nonce).data(),
                      octets(header.data()), header.size(), octets(out + plain.size()), kTagSize);
  }

  bool open(uint64_t nonce, ByteSpan header, ByteSpan sealed, std::byte* out) override {
    if (sealed.size() < kTagSize) return false;
    const size_t length = sealed.size() - kTagSize;
    if (length > 0 && out == nullptr) return false;  // The library would return without computing a tag.
    gcm_context_data context;
    std::array<std::byte, kTagSize> tag;
    routines_.decrypt(&key_, &context, octets(out), octets(sealed.data()), length, iv_of(nonce).data(),
                      octets(header.data()), header.size(), octets(tag.data()), kTagSize);
    return equal_in_constant_time(tag, sealed.last<kTagSize>());
  }

 private:
  Routines routines_;
  alignas(64) gcm_key_data key_;  // The library needs this, but its header says so only where LINUX is defined.
};

}  // namespace

std::unique_ptr<Cipher> make_ipsec_mb_cipher(const Secret& key) {
  static const Routines kRoutines;
  return std::make_unique<IpsecMbCipher>(kRoutines, key);
}

}  // namespace taketurns
#endif
