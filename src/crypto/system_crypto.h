#pragma once

#include <memory>

#include "platform/platform.h"

namespace taketurns {

/// AES-128-OCB, HMAC-SHA256, the fingerprint and the system's randomness. Threads may share one, except for
/// make_ephemeral_key().
std::unique_ptr<Crypto> make_system_crypto();

}  // namespace taketurns
