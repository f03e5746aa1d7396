# Libgcrypt and the C library aborted the process when memory ran out

## Found by

The tester of the runtime.

## How it showed

A receiver near its limit was aborted by a Hello. A Python process was ended by its network thread's first exception.

## Cause

Libgcrypt ends the process when an allocation fails in an HMAC or in its curve arithmetic. The C library does when it
cannot allocate a thread's variables in a library that was loaded with `dlopen`.

## Fix

The HMAC is built from two plain hashes, which allocate nothing. An exchange first makes sure that 1 MiB can be
allocated. Each thread uses its variables as it starts, with memory that its creator set aside. Another thread could
still take the last memory in the milliseconds of an exchange. Only Libgcrypt's handler for exhausted memory would close
that gap, and it belongs to the application and is ignored in FIPS mode.

## Cost

None that can be measured.

## Test

`LibgcryptDeathTest`, and the reproducer `out-of-memory-aborts-python.sh`.

## Tried and failed

Nothing.
