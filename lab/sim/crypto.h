// Two kinds of Crypto for simulated hosts. Both draw their random bytes from a seed.
#pragma once

#include <memory>

#include "base/random.h"
#include "protocol/platform.h"

namespace taketurns::sim {

/// Only data datagrams are longer than this.
inline constexpr size_t kMaxControlDatagram = 512;
/// What a data datagram has ahead of its payload, at most.
inline constexpr size_t kMaxDataHeader = 32;

/// The real ciphers and digest.
std::unique_ptr<Crypto> make_seeded_crypto(Random random);

/// Encrypts nothing, and neither reads nor writes a plaintext too long for a control datagram. Its tags still catch a
/// wrong key or nonce, and damage to any other byte. Its digest depends on the length alone.
std::unique_ptr<Crypto> make_hollow_crypto(Random random);

}  // namespace taketurns::sim
