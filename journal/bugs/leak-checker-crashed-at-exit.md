# The leak checker crashed when a test of the NCCL plugin exited

## Found by

Repeated runs of the tests under the address sanitizer.

## How it showed

`Leaving.ASenderDeliversALastSendThatItNeverTested/Exit` failed in 47 runs of 300, with "Tracer caught signal 11".

## Cause

The fault is in GCC 12's sanitizer. If a thread's variables in a loaded library lie 16 bytes into a page, it reads their bounds from a
header that the C library no longer has.

## Fix

The test program sets `intercept_tls_get_addr=0`.

## Cost

None. Leaks are still checked.

## Test

The same test, which then passed 300 runs of 300.

## Tried and failed

Nothing.
