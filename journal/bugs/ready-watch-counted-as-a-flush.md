# A ready watch failed a restarted sender

## Found by

The tester of streams.

## How it showed

A sender that repeated old steps failed with `aborted` during a long computation
(`durable/satisfied-watch-fails-a-restarted-sender`).

## Cause

A `watch_acknowledged` counted as a flush for as long as it existed.

## Fix

It counts only while it is not ready.

## Cost

None.

## Test

`SenderWaits.ReadyWatchIsNoFlush`.

## Tried and failed

Nothing.
