# The core used a stale clock between the passes of an event loop

## Found by

The tester of the core.

## How it showed

A stream on a loop that had been idle failed at its first pass (`endpoints/idle-event-loop-fails-a-new-stream`). A freeze before the first pass went
unnoticed, and a replaced sender delivered (`durable/sleeper-on-a-new-event-loop-is-not-fenced`).

## Cause

Only `EventLoop::transport()` set the time. The clock also knew only of the timers that were set before it last slept.

## Fix

Each call outside a quick pass sets the time, and any timer that is overdue shows a freeze. Such calls run no timers, so they do not end a
freeze either. Ages are read from the time since boot whenever they are needed.

## Cost

One reading of the clock for each call through an `EventLoop`.

## Test

`EventLoop.TimeWithoutAPass*` and `Lease.FreezeBeforeTheFirstPassCounts`.
