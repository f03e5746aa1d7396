# A record's own CRC cancelled the digest

## Found by

The tester of streams.

## How it showed

Changed records that each ended in their CRC-64/XZ passed for the old ones
(`durable/digest-is-blind-to-checksummed-records`, `transfer/changed-file-with-own-checksums-passes`).

## Cause

The digest was that same CRC.

## Fix

The digest is a Karp-Rabin fingerprint, the stream as one number modulo a random prime of 52 bits, and GMP's `mpn_mod_1`
computes it. Two streams collide only if that prime divides their difference. It keeps the interface: 64 bits, continued
from any cursor, split anywhere. Like any digest of that size, it does not resist a forger.

A stream that carried bytes under state format 1 keeps its CRC, since nobody need still have the old bytes. Either end's
state says so, and so do all but one in 4,096 of its cursors, whose digests are too large for a fingerprint. While such
a stream is open, `extend_digest` also follows the CRC, so a program checks its source and seeks as before.

## Cost

One core digests 11 GB/s instead of 41, in blocks of 32 KB. Only durable streams have a digest. [A stream from format 1](upgraded-stream-kept-a-weak-digest.md)
needs more.

## Test

`SystemCrypto.DigestIsNotCancelledByAChecksumInTheData` and `Upgrade.*`, which uses state files that both earlier
releases wrote.

## Tried and failed

SHA-256, BLAKE2 and XXH3 need a block's worth of state to continue, and a cursor has 64 bits. Widening it breaks the C
interface and every saved cursor. Chaining a hash over messages makes the digest depend on their sizes, which `recv`
does not know. A second, hidden digest leaves `extend_digest` blind. A prime of 64 bits ran at 4 GB/s.

With a prime of 62 bits a cursor did not show its kind, and the sender tried the CRC after a mismatch. The tester of
these changes showed four ways in which an upgraded stream then diverged falsely, and a fifth for programs that seek.
