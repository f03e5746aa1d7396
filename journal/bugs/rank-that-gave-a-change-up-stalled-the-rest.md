# A rank that gave a change up stalled the rest

## Found by

The tester of membership saw one change in 60 stall, and the tester of the core found this cause.

## How it showed

A rank gave `shrink` up after its last vote, and its process lived on. The others stood still for twice `silence` (`membership/rank-that-gives-a-change-up-stalls-the-rest`).

## Cause

Its withdrawal came after the decision, and was dropped. Its endpoint answered probes, but never for the new generation, so both the join and the next agreement waited for it.

## Fix

The endpoint passes a late withdrawal on to the next generation, which counts the rank as having left.

## Cost

The next generation can begin with a member that has already left, and then needs another change.

## Test

`Shrink.ARankThatGivesTheChangeUpAtAnyMomentCostsNoSilence`.
