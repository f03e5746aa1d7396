// Libgcrypt has no exit handler, unlike OpenSSL, so network threads may use it while the program exits.
#pragma once

#include <gcrypt.h>

#include <string>

#include "taketurns/error.h"

namespace taketurns {

/// Call it before any other use of the library.
inline void start_libgcrypt() { [[maybe_unused]] static const char* const kVersion = gcry_check_version(nullptr); }

inline void require_libgcrypt(gcry_error_t failure) {
  if (failure != 0) throw Error(ErrorCode::system, std::string("Libgcrypt failed: ") + gcry_strerror(failure));
}

}  // namespace taketurns
