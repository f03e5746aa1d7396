# A wait that would have ended was aborted

## Found by

The tester of users' jobs.

## How it showed

A sender flushed with a deadline beyond the stream's timeout, and would then have gone on. In another run the receiver would have
committed in a signal handler. Both worked in release 0.2, and were now aborted (`torch/wait-that-would-end-is-aborted`).

## Cause

A wait failed once it was certain to outlast the timeout, which is not the same as never ending. Signal handlers were not considered.

## Fix

A wait fails only if no call has a deadline and no process has a handler. The others show as stalled. That reverses
`streams/flush-against-whole-bursts-never-fails`, which had demanded a failure of a flush with a deadline. Its calls now have none.

Two waits on an `EventLoop` showed as flowing. A sender that called only `set_flushing()`, as the manual said, did not count as
blocked, and now does. A receiver's loop now counts as blocked if it has one stream, no task, no other thread that is awake, and no
timer within the timeout.

## Cost

A deadlocked program with any handler, such as one for SIGTERM, stalls for ever. SIGINT does not count, since Python always handles
it. A ring that has filled a queue of 2 GiB still fails whatever its deadlines.

## Test

`Deadlock.OnlyStalls*`, `Deadlock.ShowsIfAnEventLoop*`, `SleepingLoop.*` and `test_deadlock.py`.

## Tried and failed

Taking every sleeping loop for blocked was dropped. A relay that commits when its own receiver has, or a loop that waits for every
worker's message, is only a slow reader.
