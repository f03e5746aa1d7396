#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <set>

#include "crypto/ocb_cipher.h"
#include "crypto/system_crypto.h"
#include "durable/digest.h"
#include "taketurns/key.h"
#include "test_bytes.h"

namespace taketurns {
namespace {

std::unique_ptr<Cipher> make_cipher(const Secret& key) { return make_system_crypto()->make_cipher(key); }

ByteVector sealed_by(Cipher& cipher, uint64_t nonce, ByteSpan header, ByteSpan plain) {
  ByteVector sealed(plain.size() + kTagSize);
  cipher.seal(nonce, header, plain, sealed.data());
  return sealed;
}

TEST(Cipher, WorksInPlace) {
  const auto cipher = make_cipher(Key::generate().bytes);
  const ByteVector header = random_bytes(13);
  const ByteVector plain = random_bytes(1431);
  ByteVector packet = plain;
  packet.resize(plain.size() + kTagSize);
  cipher->seal(7, header, std::span(packet).first(plain.size()), packet.data());
  EXPECT_EQ(packet, sealed_by(*cipher, 7, header, plain));
  ASSERT_TRUE(cipher->open(7, header, packet, packet.data()));
  packet.resize(plain.size());
  EXPECT_EQ(packet, plain);
}

TEST(Cipher, RefusesAnyChangeAndThenStillWorks) {
  const auto cipher = make_cipher(Key::generate().bytes);
  ByteVector header = random_bytes(13);
  ByteVector sealed = sealed_by(*cipher, 7, header, random_bytes(40));
  ByteVector out(40);
  for (ByteVector* part : {&header, &sealed}) {
    for (std::byte& byte : *part) {
      byte ^= std::byte{1};
      EXPECT_FALSE(cipher->open(7, header, sealed, out.data()));
      byte ^= std::byte{1};
    }
  }
  for (size_t length = 0; length < sealed.size(); ++length) {
    EXPECT_FALSE(cipher->open(7, header, std::span(sealed).first(length), out.data()));
  }
  EXPECT_FALSE(cipher->open(7 + (uint64_t{1} << 63), header, sealed, out.data()));
  EXPECT_FALSE(make_cipher(Key::generate().bytes)->open(7, header, sealed, out.data()));
  EXPECT_TRUE(cipher->open(7, header, sealed, out.data()));
}

TEST(Cipher, ChecksAHeaderWithNoPayloadAndNoBuffer) {
  const auto cipher = make_cipher(Key::generate().bytes);
  const ByteVector header = random_bytes(30);
  const ByteVector sealed = sealed_by(*cipher, 1, header, {});
  EXPECT_TRUE(cipher->open(1, header, sealed, nullptr));
  EXPECT_FALSE(cipher->open(2, header, sealed, nullptr));
}

ByteVector sealed_by_openssl(const Secret& key, uint64_t nonce, ByteSpan header, ByteSpan plain) {
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  ByteVector sealed(plain.size() + kTagSize);
  int written = 0;
  EVP_EncryptInit(context.get(), EVP_aes_128_ocb(), octets(key.data()), iv_of(nonce).data());
  EVP_EncryptUpdate(context.get(), nullptr, &written, octets(header.data()), static_cast<int>(header.size()));
  EVP_EncryptUpdate(context.get(), octets(sealed.data()), &written, octets(plain.data()),
                    static_cast<int>(plain.size()));
  EVP_EncryptFinal(context.get(), octets(&sealed[written]), &written);
  EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, &sealed[plain.size()]);
  return sealed;
}

TEST(Cipher, AgreesWithOpenSslAtEverySize) {
  const Secret key = Key::generate().bytes;
  const auto cipher = make_cipher(key);
  const ByteVector source = random_bytes(kMaxBatchBytes);
  for (size_t size = 0; size < source.size(); size += size < 2000 ? 1 : 997) {
    const ByteSpan plain = std::span(source).last(size);
    const ByteSpan header = std::span(source).first(size % 301);
    const uint64_t nonce = size * 0x9e37'79b9'7f4a'7c15;
    const ByteVector sealed = sealed_by(*cipher, nonce, header, plain);
    ASSERT_EQ(sealed, sealed_by_openssl(key, nonce, header, plain)) << size;
    ByteVector out(size + 64, std::byte{0x55});
    ASSERT_TRUE(cipher->open(nonce, header, sealed, out.data())) << size;
    ByteVector expected = to_vector(plain);
    expected.resize(out.size(), std::byte{0x55});
    ASSERT_EQ(out, expected) << size;
  }
}

// Test case 2 of RFC 4231. HMAC pads a short key with zeros.
TEST(SystemCrypto, AuthenticatesWithHmacSha256) {
  const Secret key = {std::byte{'J'}, std::byte{'e'}, std::byte{'f'}, std::byte{'e'}};
  EXPECT_EQ(Key{make_system_crypto()->authenticate(key, to_vector("what do ya want for nothing?"))}.to_text(),
            "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
}

TEST(SystemCrypto, DigestIsNotCancelledByAChecksumInTheData) {
  const auto crypto = make_system_crypto();
  const std::function<uint64_t(ByteSpan)> checksums[] = {
      [](ByteSpan body) { return extend_crc(0, body); }, [&](ByteSpan body) { return crypto->extend_digest(0, body); },
      [&](ByteSpan body) { return ~crypto->extend_digest(0, body); },
      [&](ByteSpan body) { return -crypto->extend_digest(0, body); }};
  for (const auto& checksum_of : checksums) {
    std::set<uint64_t> digests;
    for (uint64_t seed = 0; seed < 100; ++seed) {
      const ByteVector body = random_bytes(56, seed);
      const uint64_t checksum = checksum_of(body);
      digests.insert(crypto->extend_digest(crypto->extend_digest(0, body), std::as_bytes(std::span(&checksum, 1))));
    }
    EXPECT_EQ(digests.size(), 100);
  }
}

TEST(SystemCrypto, DigestIsTheSameWhereverTheBytesArePartedAt) {
  const auto crypto = make_system_crypto();
  // These were worked out with Python's integers.
  EXPECT_EQ(crypto->extend_digest(0, to_vector("123456789")), 0x4be2675209938);
  EXPECT_EQ(crypto->extend_digest(0, ByteVector(1000)), 0x4d504c0fa8671);
  const ByteVector bytes = random_bytes(3000);
  const ByteSpan all(bytes);
  for (size_t cut = 0; cut <= all.size(); ++cut) {
    ASSERT_EQ(crypto->extend_digest(crypto->extend_digest(0, all.first(cut)), all.subspan(cut)),
              crypto->extend_digest(0, all));
  }
  EXPECT_EQ(crypto->extend_digest(42, {}), 42);
}

TEST(SystemCrypto, DigestAndItsJoinedPartsFollowTheDefinition) {
  constexpr __uint128_t kPrime = 0xe'b3b5'd686'fa23;
  constexpr __uint128_t kOffset = 0xe'148f'e141'd15d;
  constexpr __uint128_t kScale = 0xa'dfff'9ee0'e79d;
  constexpr __uint128_t kInverseOf256 = 0x6'b822'1b0b'b052;
  const auto crypto = make_system_crypto();
  for (const ByteVector& bytes : {random_bytes(13'000), ByteVector(13'000, std::byte{0xff})}) {
    const uint64_t whole = crypto->extend_digest(0, bytes);
    __uint128_t sum = kOffset;
    for (size_t cut = 0; cut < bytes.size(); ++cut) {
      const auto expected = static_cast<uint64_t>((sum + kPrime - kOffset) % kPrime);
      sum = (sum + kScale * std::to_integer<unsigned>(bytes[cut])) * kInverseOf256 % kPrime;
      const ByteSpan rest = ByteSpan(bytes).subspan(cut);
      ASSERT_EQ(crypto->extend_digest(0, ByteSpan(bytes).first(cut)), expected) << cut;
      ASSERT_EQ(crypto->join_digests(expected, crypto->extend_digest(0, rest), rest.size()), whole) << cut;
    }
  }
}

}  // namespace
}  // namespace taketurns
