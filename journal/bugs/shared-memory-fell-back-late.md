# Shared memory fell back to UDP late

## Found by

The tester of the runtime.

## How it showed

With a receiver that had no descriptor left, the fallback took 1.3 s, and the sender showed no warning.

## Cause

The attempt was given a second, and was looked at only when a backed-off Hello was answered.

## Fix

A peer that answers Hellos gets one every 50 ms, and 150 ms to accept the link. The sender then warns and uses UDP.

## Cost

None.

## Test

`LocalSetup.FallsBackToUdpWithinASecondAndWarns`.

## Tried and failed

Nothing.
