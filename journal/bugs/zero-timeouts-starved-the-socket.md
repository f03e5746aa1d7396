# A loop of waits with no time starved the socket

## Found by

The tester of the runtime.

## How it showed

A loop of `receive(0s)` got 100 MB in 20 s.

## Cause

Such a wait read nothing, yet counted as one that serves the socket, and put the background thread off again.

## Fix

Every wait makes at least one pass. No call can put the background thread off for more than 0.5 ms after the last pass.

## Cost

A wait with no time left costs one read of the socket.

## Test

`WaitWithNoTime.StillReadsTheSocket`.

## Tried and failed

Nothing.
