# Many busy threads silenced their endpoint

## Found by

The tester of the core.

## How it showed

4,000 threads each flushed a stream of their own five times a second. Most of the streams failed with `peer_silent` (`endpoints/busy-threads-silence-their-endpoint`).

## Cause

Only the serving thread read the socket, and it got the lock once among all the callers.

## Fix

A caller that has waited 10 ms for the lock reads the socket too, unless somebody has caught up with it meanwhile.

## Cost

Each pass reads the clock once more. So many threads stay slow, since each call checks every wait.

## Test

The script: 6,718 of 8,000 ends failed before, and 0, 0, 0, 2 and 58 in five runs since, on a busy machine. So it is **still open** in part, and the script is
expected to fail now and then.

## Tried and failed

Nothing.
