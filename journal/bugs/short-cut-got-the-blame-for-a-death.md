# A short cut got the blame for another rank's death

## Found by

The tester of operators.

## How it showed

A host was cut off for 2 s, and another rank was killed just before the cut mended. `failed_ranks` named the healthy rank and not the dead one, in 10 of 48 jobs (`membership/short-cut-gets-the-blame-for-anothers-death`).

## Cause

The rank that had been cut off had heard nothing for long enough, so it was the first to find the death. The others still counted it as silent, and took its report for that of a deaf rank. Its news of the death had arrived, but had not been acted on.

## Fix

A report is believed if there is news of the accused's end, or if the accused has been silent here too, for half of `silence`. The new test also showed a rank that blamed itself, since its own short cut
fell on the moment at which a frozen rank's silence ran out. It now does so only if the others have been silent for half as long.

## Tried and failed

Any silence of the accused was enough at first. A deaf host was then believed about a rank that was paused for 2 s, as the tester of the changes to groups found
(`membership/deaf-host-is-believed-about-a-paused-rank`, `Shrink.NobodyBelievesADeafRankAbout*`).

## Test

`Shrink.BlamesADeathOnTheDeadThoughItsFinderWasBrieflyCutOff` and `Shrink.BlamesASilenceOnTheFrozen*`.

## Cost

None.
