# Closing an NCCL connection cut a slice that was still moving

## Found by

The tester of connectors.

## How it showed

A slice needed 4 s on a slow link. Deregistering gave up after 2 s, with 48% of it delivered, and the peer failed
(`nccl/nccl-close-cuts-moving-sends`).

## Cause

The wait was renewed only when a whole slice was posted or done. It also counted the process's own pauses.

## Fix

Deregistering, closing and exiting wait while any byte has arrived within 2 s, or the stream flows and the peer is heard. The
receiver takes in slices without waiting for NCCL, and a stream whose data does not get through stalls, so a flowing
stream's slices are on their way. That includes one that waits behind other connections. Time is summed over checks.

## Cost

An abort on a slow link takes as long as its slices in flight.

## Test

`Leaving.ASenderWaitsForASliceThatTakesLongButMoves` and `Faults.ClosingWaitsForASliceThatMovesWhileHeartbeatsAreLost`.
`Faults.ClosingGivesUpOnAFrozenReceiver` checks that the wait ends.

## Tried and failed

Going by the heartbeats alone. A flow that floods a slow link loses them while its data moves, and the test failed now and then.
