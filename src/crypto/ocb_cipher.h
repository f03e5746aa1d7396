#pragma once

#include <endian.h>

#include <array>
#include <cstring>
#include <memory>

#include "platform/platform.h"

namespace taketurns {

/// AES-128-OCB, with the first half of the secret for its key.
std::unique_ptr<Cipher> make_ocb_cipher(const Secret& key);

/// Four zero bytes, then the nonce with its high byte first.
inline std::array<uint8_t, 12> iv_of(uint64_t nonce) {
  std::array<uint8_t, 12> iv{};
  const uint64_t big_endian = htobe64(nonce);
  std::memcpy(&iv[4], &big_endian, sizeof big_endian);
  return iv;
}

inline const uint8_t* octets(const std::byte* bytes) { return reinterpret_cast<const uint8_t*>(bytes); }
inline uint8_t* octets(std::byte* bytes) { return reinterpret_cast<uint8_t*>(bytes); }

}  // namespace taketurns
