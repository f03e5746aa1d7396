# Deaths within a barrier took two silences to show

## Found by

Seed 2224 of the groups' fault search.

## How it showed

Without TCP, seven of eight ranks were killed. The last failed only after twice `silence`.

## Cause

It lacked only the token of a rank that it did not watch, and began to probe that one once its own neighbours counted as dead.

## Fix

While a neighbour is silent or dead, a rank also probes those whose tokens it waits for.

## Cost

More probes while a rank is silent, and none otherwise. The fix also caused [a later failure](short-suspicion-hid-a-long-silence.md), which has been fixed.

## Test

`DeathsWithAllNeighbours.ShowAfterOneSilenceAtAnyMomentOfABarrier`.
