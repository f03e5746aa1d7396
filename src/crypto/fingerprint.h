#pragma once

#include "platform/platform.h"

namespace taketurns {

/// Continues a Karp-Rabin fingerprint, which reads the bytes as one number and takes it modulo a prime. It starts at
/// zero, and the bytes may be split anywhere. Unlike a CRC, it is not cancelled by a checksum that the bytes carry.
uint64_t extend_fingerprint(uint64_t fingerprint, ByteSpan bytes);
/// Returns the fingerprint of two runs of bytes in a row, from that of each. The second must have started at zero.
uint64_t join_fingerprints(uint64_t first, uint64_t second, uint64_t second_length);

}  // namespace taketurns
