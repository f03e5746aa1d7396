#include "taketurns/key_exchange.h"

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "runtime/libgcrypt.h"
#include "runtime/system_crypto.h"

namespace taketurns {
namespace {

using Expression = std::unique_ptr<gcry_sexp, decltype(&gcry_sexp_release)>;

constexpr std::byte kUncompressed{4};

// Libgcrypt ends the process if its arithmetic finds no memory. So this first makes sure of far more than that needs.
void require_memory() {
  constexpr size_t kAmple = 1 << 20;
  void* volatile block = std::malloc(kAmple);
  if (block == nullptr) throw std::bad_alloc();
  std::free(block);
}

Expression own(gcry_sexp_t expression) { return {expression, gcry_sexp_release}; }

Expression build(const char* format, auto... arguments) {
  gcry_sexp_t built = nullptr;
  require_libgcrypt(gcry_sexp_build(&built, nullptr, format, arguments...));
  return own(built);
}

KeyExchange::Share point_in(const Expression& expression, const char* name) {
  const Expression field = own(gcry_sexp_find_token(expression.get(), name, 0));
  size_t size = 0;
  const auto* data = reinterpret_cast<const std::byte*>(gcry_sexp_nth_data(field.get(), 1, &size));
  KeyExchange::Share point;
  if (size != point.size()) throw Error(ErrorCode::system, "Libgcrypt gave a point of an unexpected size");
  std::copy_n(data, size, point.begin());
  return point;
}

}  // namespace

struct KeyExchange::PrivateKey {
  Expression pair;
};

KeyExchange::KeyExchange() {
  require_memory();
  start_libgcrypt();
  gcry_sexp_t pair = nullptr;
  require_libgcrypt(gcry_pk_genkey(&pair, build("(genkey (ecc (curve nistp256) (flags transient-key)))").get()));
  private_key_ = std::make_shared<PrivateKey>(PrivateKey{own(pair)});
  share_ = point_in(private_key_->pair, "q");
}

Key KeyExchange::agree(std::span<const std::byte> peer_share) const {
  const auto refusal = [] {
    return Error(ErrorCode::invalid_argument, "the peer's key share is not a point of P-256");
  };
  if (peer_share.size() != share_.size() || peer_share[0] != kUncompressed) throw refusal();
  require_memory();
  // Libgcrypt calls the multiplication "decrypting". It checks that the point lies on the curve.
  const Expression request = build("(enc-val (ecdh (e %b)))", static_cast<int>(peer_share.size()), peer_share.data());
  gcry_sexp_t product = nullptr;
  if (gcry_pk_decrypt(&product, request.get(), private_key_->pair.get()) != 0) throw refusal();
  const Share point = point_in(own(product), "value");

  // The key is an HMAC of both shares, the lesser first, under the product's x coordinate.
  Secret x;
  std::copy_n(point.begin() + 1, x.size(), x.begin());
  std::vector<std::byte> shares(share_.begin(), share_.end());
  const bool ours_first = std::ranges::lexicographical_compare(share_, peer_share);
  shares.insert(ours_first ? shares.end() : shares.begin(), peer_share.begin(), peer_share.end());
  return {make_system_crypto()->authenticate(x, shares)};
}

}  // namespace taketurns
