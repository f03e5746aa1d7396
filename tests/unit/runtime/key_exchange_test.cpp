#include "taketurns/key_exchange.h"

#include <gtest/gtest.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <vector>

#include "crypto/ocb_cipher.h"
#include "crypto/system_crypto.h"
#include "taketurns/error.h"

namespace taketurns {
namespace {

// Enough rounds that a coordinate probably begins with a zero byte.
TEST(KeyExchange, BothSidesGetOneKeyAndEachPeerAnother) {
  const KeyExchange ours;
  Key last;
  for (int round = 0; round < 200; ++round) {
    const KeyExchange theirs;
    const Key key = ours.agree(theirs.share());
    ASSERT_EQ(key.bytes, theirs.agree(ours.share()).bytes);
    ASSERT_NE(key.bytes, std::exchange(last, key).bytes);
  }
}

TEST(KeyExchange, AgreesWithOpenSsl) {
  using OpenSslKey = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
  const KeyExchange ours;
  const OpenSslKey theirs(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  KeyExchange::Share share;
  size_t size = 0;
  ASSERT_TRUE(EVP_PKEY_get_octet_string_param(theirs.get(), OSSL_PKEY_PARAM_ENCODED_PUBLIC_KEY, octets(share.data()),
                                              share.size(), &size));
  const OpenSslKey peer(EVP_PKEY_new(), EVP_PKEY_free);
  ASSERT_TRUE(EVP_PKEY_copy_parameters(peer.get(), theirs.get()));
  ASSERT_TRUE(EVP_PKEY_set1_encoded_public_key(peer.get(), octets(ours.share().data()), ours.share().size()));
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context(EVP_PKEY_CTX_new(theirs.get(), nullptr),
                                                                            EVP_PKEY_CTX_free);
  Secret x;
  size = x.size();
  ASSERT_EQ(EVP_PKEY_derive_init(context.get()), 1);
  ASSERT_EQ(EVP_PKEY_derive_set_peer(context.get(), peer.get()), 1);
  ASSERT_EQ(EVP_PKEY_derive(context.get(), octets(x.data()), &size), 1);

  const std::array shares{std::min(share, ours.share()), std::max(share, ours.share())};
  EXPECT_EQ(ours.agree(share).bytes, make_system_crypto()->authenticate(x, std::as_bytes(std::span(shares))));
}

TEST(KeyExchange, RefusesWhatIsNotAPointOfTheCurve) {
  const KeyExchange ours;
  EXPECT_THROW(ours.agree({}), Error);
  EXPECT_THROW(ours.agree(std::span(ours.share()).first(33)), Error);
  EXPECT_THROW(ours.agree(KeyExchange::Share{}), Error);
  EXPECT_THROW(ours.agree(KeyExchange::Share{std::byte{4}}), Error);
  for (size_t index = 0; index < ours.share().size(); ++index) {
    KeyExchange::Share damaged = KeyExchange().share();
    damaged[index] ^= std::byte{1};
    EXPECT_THROW(ours.agree(damaged), Error) << index;
  }
}

}  // namespace
}  // namespace taketurns
