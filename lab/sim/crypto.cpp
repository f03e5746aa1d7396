#include "sim/crypto.h"

#include <cstring>

#include "crypto/system_crypto.h"

namespace taketurns::sim {
namespace {

/// Each step can be undone, so changing any one word of the input changes the result.
uint64_t mix(uint64_t state, uint64_t word) {
  state = (state ^ word) * 0x9e3779b97f4a7c15;
  return state ^ (state >> 32);
}

uint64_t mix(uint64_t state, ByteSpan bytes) {
  uint64_t word = 0;
  for (; bytes.size() >= sizeof word; bytes = bytes.subspan(sizeof word)) {
    std::memcpy(&word, bytes.data(), sizeof word);
    state = mix(state, word);
  }
  word = bytes.size();
  for (const std::byte byte : bytes) word = word << 8 | static_cast<uint64_t>(byte);
  return mix(state, word);
}

void fill(std::span<std::byte> bytes, Random& random) {
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random.next());
}

class HollowCipher : public Cipher {
 public:
  explicit HollowCipher(const Secret& key) : key_(mix(0, key)) {}

  void seal(uint64_t nonce, ByteSpan header, ByteSpan plain, std::byte* out) override {
    const Tag tag = tag_of(nonce, header, plain);
    copy_if_carried(header, plain, out);
    std::memcpy(out + plain.size(), tag.data(), kTagSize);
  }

  bool open(uint64_t nonce, ByteSpan header, ByteSpan sealed, std::byte* out) override {
    if (sealed.size() < kTagSize) return false;
    const ByteSpan plain = sealed.first(sealed.size() - kTagSize);
    if (std::memcmp(tag_of(nonce, header, plain).data(), sealed.last(kTagSize).data(), kTagSize) != 0) return false;
    copy_if_carried(header, plain, out);
    return true;
  }

 private:
  using Tag = std::array<uint64_t, kTagSize / sizeof(uint64_t)>;

  static void copy_if_carried(ByteSpan header, ByteSpan plain, std::byte* out) {
    if (!plain.empty() && out != plain.data() && !is_hollow_packet(header, plain.size()))
      std::memcpy(out, plain.data(), plain.size());
  }
  Tag tag_of(uint64_t nonce, ByteSpan header, ByteSpan plain) const {
    const uint64_t hash = mix(mix(key_, nonce), header);
    return {is_hollow_packet(header, plain.size()) ? hash : mix(hash, plain), plain.size()};
  }

  uint64_t key_;
};

class HollowCrypto : public Crypto {
 public:
  explicit HollowCrypto(Random random) : random_(random) {}

  std::unique_ptr<Cipher> make_cipher(const Secret& key) override { return std::make_unique<HollowCipher>(key); }
  Secret authenticate(const Secret& key, ByteSpan message) override {
    Random stream(mix(mix(0, key), message));
    Secret result;
    fill(result, stream);
    return result;
  }
  void randomize(std::span<std::byte> bytes) override { fill(bytes, random_); }
  uint64_t extend_digest(uint64_t digest, ByteSpan bytes) override { return digest + bytes.size(); }
  uint64_t join_digests(uint64_t first, uint64_t second, uint64_t /*second_length*/) override { return first + second; }

 private:
  Random random_;
};

class SeededCrypto : public Crypto {
 public:
  explicit SeededCrypto(Random random) : random_(random) {}

  std::unique_ptr<Cipher> make_cipher(const Secret& key) override { return real_->make_cipher(key); }
  Secret authenticate(const Secret& key, ByteSpan message) override { return real_->authenticate(key, message); }
  void randomize(std::span<std::byte> bytes) override { fill(bytes, random_); }
  uint64_t extend_digest(uint64_t digest, ByteSpan bytes) override { return real_->extend_digest(digest, bytes); }
  uint64_t join_digests(uint64_t first, uint64_t second, uint64_t second_length) override {
    return real_->join_digests(first, second, second_length);
  }

 private:
  std::unique_ptr<Crypto> real_ = make_system_crypto();
  Random random_;
};

}  // namespace

std::unique_ptr<Crypto> make_seeded_crypto(Random random) { return std::make_unique<SeededCrypto>(random); }
std::unique_ptr<Crypto> make_hollow_crypto(Random random) { return std::make_unique<HollowCrypto>(random); }

}  // namespace taketurns::sim
