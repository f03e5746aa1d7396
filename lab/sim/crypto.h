// Two kinds of Crypto for simulated hosts. Both draw their random bytes from a seed.
#pragma once

#include <memory>

#include "base/random.h"
#include "platform/platform.h"
#include "wire/packet.h"

namespace taketurns::sim {

/// Only data and the probes of the packet size are longer than this.
inline constexpr size_t kMaxControlDatagram = 512;
/// What a data datagram has ahead of its payload, at most.
inline constexpr size_t kMaxDataHeader = 32;

/// Whether the hollow cipher leaves out the payload of a packet that begins with `start` and seals `payload` bytes.
inline bool is_hollow_packet(ByteSpan start, size_t payload) {
  if (payload + kTagSize <= kMaxControlDatagram || start.size() < sizeof(DataHeader)) return false;
  const auto header = read_header<DataHeader>(start);
  return kind::is_data(header.packet.kind) && header.message_length - header.offset >= payload;
}

/// The real ciphers and digest.
std::unique_ptr<Crypto> make_seeded_crypto(Random random);

/// Encrypts nothing, and neither reads nor writes the payload of a long data packet. Its tags still catch a
/// wrong key or nonce, and damage to any other byte. Its digest depends on the length alone.
std::unique_ptr<Crypto> make_hollow_crypto(Random random);

}  // namespace taketurns::sim
