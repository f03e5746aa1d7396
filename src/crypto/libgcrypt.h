// Libgcrypt has no exit handler, unlike OpenSSL, so network threads may use it while the program exits. It ends the
// process if its start or its arithmetic finds no memory, so only its cipher may be used.
#pragma once

#include <gcrypt.h>

namespace taketurns {

/// Throws std::bad_alloc or Error(system) for a failure.
void require_libgcrypt(gcry_error_t failure);
/// Call it before any other use of the library.
void start_libgcrypt();

}  // namespace taketurns
