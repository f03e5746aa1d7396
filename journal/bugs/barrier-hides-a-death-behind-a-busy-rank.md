# A barrier hid a death for as long as a third rank was busy

## Found by

The fault search.

## How it showed

A rank died in a barrier. Those that had its tokens went on waiting until the slowest rank had made the call.

## Cause

Each rank judged alone whether the dead one could have finished, and only the slow one knew that it could not.

## Fix

The notice of a death carries the lowest such bound that any rank knows.

## Cost

A death's notice may be flooded a few times.

## Test

`Deaths.FailABarrier*` in tests/sim/groups.

## Tried and failed

Nothing.
