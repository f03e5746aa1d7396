# Loading the library kept a program from Libgcrypt's FIPS mode

## Found by

The tester of the changes to streams.

## How it showed

`gcry_control(GCRYCTL_FORCE_FIPS_MODE)` in the first line of `main` was refused (`streams/loading-keeps-a-program-from-fips-mode`).

## Cause

Libgcrypt was started at loading, since it aborts if its start finds no memory. It takes that setting only before its start.

## Fix

If the program, or a library that is loaded with it, imports `gcry_control`, Libgcrypt starts at its first use, as in release 0.2.
A lock keeps other threads and forks out meanwhile.

## Cost

Such a program is aborted by Libgcrypt if it has not started it, and has no memory at its first endpoint. One that looks `gcry_control`
up later, with `dlsym`, still comes too late.

## Test

`Fips.CanBeForcedByACall`.

## Tried and failed

Always starting late brings the abort back for every program.
