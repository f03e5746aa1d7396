# Closing an NCCL connection cut a slice that was still moving

## Found by

The tester of connectors.

## How it showed

A slice needed 4 s on a slow link. Deregistering gave up after 2 s, with 48% of it delivered, and the peer failed
(`connectors/nccl-close-cuts-moving-sends`).

## Cause

The wait was renewed only when a whole slice was posted or done. It also counted the process's own pauses.

## Fix

Deregistering, closing and exiting wait for as long as the stream flows and the peer has been heard within 2 s. The
receiver takes in slices without waiting for NCCL, and a stream whose data does not get through stalls, so a flowing
stream's slices are on their way. That includes one that waits behind other connections. Time is summed over checks.

## Cost

An abort on a slow link takes as long as its slices in flight.

## Test

`Leaving.ASenderWaitsForASliceThatTakesLongButMoves`. `Faults.ClosingGivesUpOnAFrozenReceiver` checks that the wait ends.

## Tried and failed

Nothing.
