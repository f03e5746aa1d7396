#include "crypto/libgcrypt.h"

#include <array>
#include <string>

#include "os/program_symbols.h"
#include "taketurns/error.h"

namespace taketurns {
namespace {

// The first use of an algorithm runs its self-test, which fails for good if it finds no memory. In FIPS mode a second
// thread that comes meanwhile aborts the process. Declaring the initialization finished is the application's to do.
gcry_error_t use_first() noexcept {
  gcry_check_version(nullptr);
  constexpr std::array<std::byte, 16> kKey{};
  gcry_cipher_hd_t cipher = nullptr;
  gcry_error_t failure = gcry_cipher_open(&cipher, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0);
  if (failure == 0) failure = gcry_cipher_setkey(cipher, kKey.data(), kKey.size());
  gcry_cipher_close(cipher);
  return failure;
}

gcry_error_t failure_at_start() noexcept {
  static const gcry_error_t kFailure = use_first();
  return kFailure;
}

// Later, memory may have run out, or another thread may fork in the midst of it. But some settings, such as the FIPS
// mode, must precede the start, so it is left to a program that makes settings.
[[maybe_unused]] const gcry_error_t kAtLoading = program_names_symbol("gcry_control") ? 0 : failure_at_start();

}  // namespace

void require_libgcrypt(gcry_error_t failure) {
  if (gcry_err_code(failure) == GPG_ERR_ENOMEM) throw std::bad_alloc();
  if (failure != 0) throw Error(ErrorCode::system, std::string("Libgcrypt failed: ") + gcry_strerror(failure));
}

void start_libgcrypt() { require_libgcrypt(failure_at_start()); }

}  // namespace taketurns
