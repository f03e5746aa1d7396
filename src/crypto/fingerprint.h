#pragma once

#include "platform/platform.h"

namespace taketurns {

/// Continues a Karp-Rabin fingerprint, which reads the bytes as one number and takes it modulo a prime. It starts at
/// zero, and the bytes may be split anywhere. Unlike a CRC, it is not cancelled by a checksum that the bytes carry.
uint64_t extend_fingerprint(uint64_t fingerprint, ByteSpan bytes);

}  // namespace taketurns
