# Libgcrypt and the C library aborted the process when memory ran out

## Found by

The tester of the runtime.

## How it showed

A receiver near its limit was aborted by a Hello. A Python process was ended by its network thread's first exception. After a
first fix, failing each `malloc` in turn still aborted the first use of Libgcrypt, and every key exchange.

## Cause

Libgcrypt ends the process when an allocation fails at its start, in an HMAC or in its curve arithmetic. The C library does when it
cannot allocate a thread's variables in a library that was loaded with `dlopen`.

## Fix

The HMAC is built from two plain hashes, which allocate nothing. Libgcrypt starts when the library is loaded. Mbed TLS does
the curve arithmetic, and reports a failed allocation. Each thread uses its variables as it starts, with memory that its
creator set aside. The digest's one call of GMP allocates nothing.

## Cost

One more library, which the wheel carries. Agreeing on a key takes about 0.8 ms in place of 0.5 ms, and drawing a secret
0.8 ms in place of 3 ms.

## Test

`WithoutMemory.*`, `LibgcryptDeathTest`, and the reproducer `out-of-memory-aborts-python.sh`.

## Tried and failed

Making sure of 1 MiB before each exchange left a gap, in which another thread could take it. Libgcrypt's handler for
exhausted memory belongs to the application, and is ignored in FIPS mode. Nettle allocates through GMP, which aborts too.
