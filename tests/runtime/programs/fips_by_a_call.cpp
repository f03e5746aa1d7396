// A program that uses Libgcrypt too can force its FIPS mode in main(), and use Taketurns afterwards.
#include <gcrypt.h>

#include "runtime/system_crypto.h"

int main() {
  if (gcry_control(GCRYCTL_FORCE_FIPS_MODE, 0) != 0) return 1;
  const std::unique_ptr<taketurns::Crypto> crypto = taketurns::make_system_crypto();
  crypto->make_cipher(crypto->authenticate({}, {}));
  return gcry_fips_mode_active() ? 0 : 1;
}
