# The departure of a rank that left after all its neighbours reached nobody

## Found by

The fault search.

## How it showed

A receive from a rank that had closed its group waited for its timeout.

## Cause

A gap is closed only after 0.25 s. A rank that left within that time of its last neighbour had nobody to tell.

## Fix

Such a rank tells up to 16 ranks on each side of it that it does not know to have gone, while its endpoint lives.

## Cost

In a group of six or more, the last ranks to close keep a few senders for 2 s.

## Test

`Departures.*` in tests/sim/groups.

## Tried and failed

Nothing.
