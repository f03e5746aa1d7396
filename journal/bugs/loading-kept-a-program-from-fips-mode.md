# Loading the library kept a program from Libgcrypt's FIPS mode

## Found by

The tester of the changes to streams.

## How it showed

`gcry_control(GCRYCTL_FORCE_FIPS_MODE)` in the first line of `main` was refused (`bindings/loading-keeps-a-program-from-fips-mode`).

## Cause

Libgcrypt is started at loading, since it aborts if its start finds no memory. It takes that setting only before its start.

## Fix

The start is left to an executable that imports `gcry_control`. Only the executable's own table of names is read, and only where it lies within a loaded segment.
Libraries are not asked, since common ones import that call too, and would bring the abort back for programs that never use it.

## Cost

If such a program does not start Libgcrypt after all, its first endpoint does, and that aborts if memory has run out.

## Test

That script, and `bindings/loading-crashes-beside-a-library-at-a-high-address`.

## Tried and failed

Starting at the first use, as release 0.2 did, brings the abort back for every program.

Starting late only if a loaded object imports `gcry_control` passed the script, and was undone. It read the objects' dynamic sections before
`main`, and crashed beside one that was loaded below its link address (`bindings/loading-crashes-beside-a-library-at-a-high-address`).
