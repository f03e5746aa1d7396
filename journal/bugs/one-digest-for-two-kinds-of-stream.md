# `extend_digest` cannot match an old and a new stream at once

## Found by

The tester of the tools.

## How it showed

One endpoint sent the same log to two replicas, of which only the first began under release 0.2. At a restart, the check of the unchanged
source failed for the second (`durable/upgraded-stream-spoils-its-neighbours-digest`). The tester of the core showed the same for
two streams that only shared their first record (`durable/shared-header-spoils-a-neighbours-seek`).

## Cause

`extend_digest` is not told which stream is meant. It returns one number, and the two cursors hold a CRC and a fingerprint.

## Fix

A digest that has turned into a CRC now keeps its fingerprint beside it, which is returned where a new stream began or is asked to seek.

For two streams at the very same bytes, no fix is possible with that call. No number equals both, so one of the cursors would have to change. The old one can become a fingerprint
only by the conversion in [the manual](../../docs/internals/streams.md#streams-from-earlier-releases), since the library does not have its bytes.
That conversion ends the trouble, and so does an endpoint for each kind.

## Cost

The check fails for an unchanged source. It never passes for more changes than the CRC allows.

## Test

`UpgradedDigest.NewStreamThatBeginsLike*`, and the first script, which is expected to fail.

## Tried and failed

Two designs were worked through and dropped. Giving new streams a CRC beside an old one would let their changed sources pass the program's
check, which is worse. Going by the cursor that the thread read last is a guess, and fails a program that reads both cursors first.
