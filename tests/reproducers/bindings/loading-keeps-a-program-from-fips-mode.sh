#!/bin/bash
# K1: a program uses Libgcrypt too, and asks for its FIPS mode in the first line of main(), as Libgcrypt's manual says.
# That is refused, and the program runs without FIPS mode, because merely loading Taketurns has started Libgcrypt
# (kAtLoading in libgcrypt.cpp). The control does not link Taketurns.
. "$(dirname "$0")/../lib/processes.sh"
libraries=(-lgcrypt)
[ "${CONTROL:-0}" != 0 ] || libraries+=("-Wl,--no-as-needed" -L"$BUILD" "-Wl,-rpath,$BUILD" -ltaketurns)
cc -x c - -o program "${libraries[@]}" <<'C' || exit 2
#include <gcrypt.h>
int main(void) {
  const gcry_error_t failure = gcry_control(GCRYCTL_FORCE_FIPS_MODE, 0);
  gcry_check_version(NULL);
  printf("%s: FIPS mode is %s\n", gcry_strerror(failure), gcry_fips_mode_active() ? "on" : "off");
  return !gcry_fips_mode_active();
}
C
./program
