// Agreeing on a key over a channel that others can read.
#pragma once

#include <array>
#include <memory>
#include <span>

#include "taketurns/key.h"

namespace taketurns {

/// One side of an ephemeral Diffie-Hellman exchange on P-256. Whoever only reads the two shares cannot learn the key.
/// The exchange proves nobody's identity, so whoever can replace a share can take that side's place.
class KeyExchange {
 public:
  /// An uncompressed point of the curve.
  using Share = std::array<std::byte, 65>;

  /// Draws a fresh secret. Throws Error(system).
  KeyExchange();

  /// The public share to send to the other side.
  const Share& share() const { return share_; }
  /// The same key that the other side gets from our share. Each peer's share gives another key.
  /// Throws Error(invalid_argument) for bytes that are not a share.
  Key agree(std::span<const std::byte> peer_share) const;

 private:
  struct PrivateKey;

  std::shared_ptr<const PrivateKey> private_key_;
  Share share_{};
};

}  // namespace taketurns
