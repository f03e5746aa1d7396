# A rank's goodbye overtook its last notices

## Found by

The fault search.

## How it showed

Without TCP, ranks waited in a barrier for their whole timeout after a cut between two of them, although another had passed it and left.

## Cause

That rank had taken the other for dead, so it succeeded without delivering its token. The abort of a data stream then told of its
departure, which closed its stream of notices before the notice of that death had been read.

## Fix

A departure that comes by a data stream is not passed on, and closes no stream of notices. A rank that has left after a collective
counts as having sent its token.

## Cost

None.

## Test

`Departures.LeaveNoRankWaiting*` in tests/sim/groups.

## Tried and failed

Nothing.
