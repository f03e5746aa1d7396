// Mbed TLS does the arithmetic, because it reports a failed allocation. Libgcrypt and Nettle would end the process.
#include "taketurns/key_exchange.h"

#include <fmt/format.h>
#include <mbedtls/ecdh.h>

#include <algorithm>
#include <vector>

#include "base/despite_exceptions.h"
#include "crypto/ocb_cipher.h"
#include "crypto/system_crypto.h"

namespace taketurns {
namespace {

constexpr std::byte kUncompressed{4};

template <typename Object, void (*kInit)(Object*), void (*kFree)(Object*)>
struct Owned : Object {
  Owned() { kInit(this); }
  Owned(const Owned&) = delete;
  Owned& operator=(const Owned&) = delete;
  ~Owned() { kFree(this); }
};
using Number = Owned<mbedtls_mpi, mbedtls_mpi_init, mbedtls_mpi_free>;
using Point = Owned<mbedtls_ecp_point, mbedtls_ecp_point_init, mbedtls_ecp_point_free>;
using Curve = Owned<mbedtls_ecp_group, mbedtls_ecp_group_init, mbedtls_ecp_group_free>;

Error refusal() { return {ErrorCode::invalid_argument, "the peer's key share is not a point of P-256"}; }

void require_mbedtls(int failure) {
  if (failure == MBEDTLS_ERR_MPI_ALLOC_FAILED || failure == MBEDTLS_ERR_ECP_ALLOC_FAILED) throw std::bad_alloc();
  if (failure == MBEDTLS_ERR_ECP_INVALID_KEY) throw refusal();
  if (failure == MBEDTLS_ERR_ECP_RANDOM_FAILED) throw Error(ErrorCode::system, "the system gave no random bytes");
  if (failure != 0) throw Error(ErrorCode::system, fmt::format("Mbed TLS failed with error {:#x}", failure));
}

int draw(void* crypto, unsigned char* bytes, size_t size) {
  const auto randomize = [&] {
    static_cast<Crypto*>(crypto)->randomize(std::as_writable_bytes(std::span(bytes, size)));
  };
  return despite_exceptions(randomize) ? 0 : MBEDTLS_ERR_ECP_RANDOM_FAILED;
}

}  // namespace

struct KeyExchange::PrivateKey : Number {};

// Each call has its own curve, since Mbed TLS caches tables there.
KeyExchange::KeyExchange() {
  const auto secret = std::make_shared<PrivateKey>();
  Curve curve;
  Point point;
  size_t size = 0;
  require_mbedtls(mbedtls_ecp_group_load(&curve, MBEDTLS_ECP_DP_SECP256R1));
  require_mbedtls(mbedtls_ecdh_gen_public(&curve, secret.get(), &point, draw, make_system_crypto().get()));
  require_mbedtls(mbedtls_ecp_point_write_binary(&curve, &point, MBEDTLS_ECP_PF_UNCOMPRESSED, &size,
                                                 octets(share_.data()), share_.size()));
  private_key_ = secret;
}

Key KeyExchange::agree(std::span<const std::byte> peer_share) const {
  if (peer_share.size() != share_.size() || peer_share[0] != kUncompressed) throw refusal();
  const std::unique_ptr<Crypto> crypto = make_system_crypto();
  Curve curve;
  Point theirs;
  Number product;
  require_mbedtls(mbedtls_ecp_group_load(&curve, MBEDTLS_ECP_DP_SECP256R1));
  require_mbedtls(mbedtls_ecp_point_read_binary(&curve, &theirs, octets(peer_share.data()), peer_share.size()));
  // This checks that the point lies on the curve.
  require_mbedtls(mbedtls_ecdh_compute_shared(&curve, &product, &theirs, private_key_.get(), draw, crypto.get()));

  // The key is an HMAC of both shares, the lesser first, under the product's x coordinate.
  Secret x;
  require_mbedtls(mbedtls_mpi_write_binary(&product, octets(x.data()), x.size()));
  std::vector<std::byte> shares(share_.begin(), share_.end());
  const bool ours_first = std::ranges::lexicographical_compare(share_, peer_share);
  shares.insert(ours_first ? shares.end() : shares.begin(), peer_share.begin(), peer_share.end());
  return {crypto->authenticate(x, shares)};
}

}  // namespace taketurns
