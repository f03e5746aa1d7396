# A rank that had once denied its loss was never believed lost

## Found by

A reader of the fix for [a failed group that hid an exit](failed-group-hides-an-exit.md).

## How it showed

In the testbed, a group had failed, and a rank was then paused or cut off from one neighbour for a little over the silence. When it later froze for good,
only its neighbours counted it as lost. In PyTorch the others would wait in `new_group` until the timeout.

## Cause

Each rank could be accused once, and its denial held for ever.

## Fix

Accusations and denials carry a round. A neighbour whose next silence lasts opens the next round, if the last was denied. One silence opens one round
at most, so a cut that stays makes no more notices.

## Cost

Two more notices in a failed group for each further silence.

## Test

`FrozenRanks.AreNamedBeyondTheirNeighboursThoughTheyHaveDeniedAnEarlierLoss` in tests/sim/groups.

## Tried and failed

Nothing.
