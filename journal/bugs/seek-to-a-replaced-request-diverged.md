# A seek to a replaced request diverged

## Found by

The tester of the core.

## How it showed

A converted stream's sender was [asked to seek at its opening](senders-old-crc-diverged-from-its-own-state.md). While it read its source, a receiver that was restored from before the
upgrade answered. The seek then failed both ends with `diverged`, though the bytes were right (`durable/seek-at-opening-diverges-from-a-restored-receiver`).

## Cause

Taking the receiver's kind of digest replaced the request, and `seek()` compared its cursor only with the new one.

## Fix

A seek that matches a replaced request moves nothing, and the new request is made again. The application sees what it does when a receiver moves during a seek.
A cursor that matches neither still diverges.

## Cost

None.

## Test

`UpgradedDigest.SeekToARequestThatARestoredReceiverHasReplaced*`, which failed before.

## Tried and failed

Nothing.
