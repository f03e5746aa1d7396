# A suspended job's streams failed on waking

## Found by

The tester of streams.

## How it showed

With a timeout of 0.5 s, 4 to 7 of 10 idle streams failed (`streams/frozen-time-counts-toward-a-short-timeout`).

## Cause

The clock sees a freeze only from the time of the next timer, and an idle receiver's next timer was the timeout itself.

## Fix

A stream's watchdog wakes at least four times in each timeout.

## Cost

More wake-ups for timeouts under 3.2 s.

## Test

`FrozenJob.OutlivesTheShortestTimeout`.

## Tried and failed

Nothing.
