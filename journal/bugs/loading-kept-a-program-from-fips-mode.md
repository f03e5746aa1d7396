# Loading the library kept a program from Libgcrypt's FIPS mode

## Found by

The tester of the changes to streams.

## How it showed

`gcry_control(GCRYCTL_FORCE_FIPS_MODE)` in the first line of `main` was refused (`bindings/loading-keeps-a-program-from-fips-mode`).

## Cause

Libgcrypt is started at loading, since it aborts if its start finds no memory. It takes that setting only before its start.

## Fix

None. The host's setting and `LIBGCRYPT_FORCE_FIPS_MODE=1` work.

## Cost

None.

## Test

That script, which is expected to fail.

## Tried and failed

Starting at the first use, as release 0.2 did, brings the abort back for every program.

Starting late only if a loaded object imports `gcry_control` passed the script, and was undone. It read the objects' dynamic sections before
`main`, and crashed beside one that was loaded below its link address (`bindings/loading-crashes-beside-a-library-at-a-high-address`).
