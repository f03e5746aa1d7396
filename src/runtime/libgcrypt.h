// Libgcrypt has no exit handler, unlike OpenSSL, so network threads may use it while the program exits.
#pragma once

#include <gcrypt.h>

#include <string>

#include "taketurns/error.h"

namespace taketurns {

inline void require_libgcrypt(gcry_error_t failure) {
  if (gcry_err_code(failure) == GPG_ERR_ENOMEM) throw std::bad_alloc();
  if (failure != 0) throw Error(ErrorCode::system, std::string("Libgcrypt failed: ") + gcry_strerror(failure));
}

/// Call it before any other use of the library.
inline void start_libgcrypt() {
  static const gcry_error_t kFailure = [] {
    gcry_check_version(nullptr);
    // In FIPS mode the first use runs self-tests, and a second thread that comes meanwhile aborts the process. So make
    // that use here. Declaring the initialization finished would do too, but that is the application's to say.
    gcry_md_hd_t hash = nullptr;
    const gcry_error_t failure = gcry_md_open(&hash, GCRY_MD_SHA256, 0);
    gcry_md_close(hash);
    return failure;
  }();
  require_libgcrypt(kFailure);
}

}  // namespace taketurns
