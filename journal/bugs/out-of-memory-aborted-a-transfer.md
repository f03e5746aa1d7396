# Running out of memory aborted `send` and `recv`

## Found by

A tester of the tools.

## How it showed

A `recv` that had reached its limit on memory died of `SIGABRT`, and did not exit with `system` (`transfer/out-of-memory-aborts-recv`). No data was lost.

## Cause

A file thread needs memory to post a job's result or error to the loop, and nothing caught that failure.

## Fix

It then stops the loop, which needs none, and the command fails with an error that was made at its start. The disk's watchdog tries again at its next tick.

## Cost

The peer is not told, and waits for a restart as after a crash.

## Test

`transfer.out-of-memory-aborts-recv`, which failed before.

## Tried and failed

Nothing.
