# Many deaths at once took several silences to show

## Found by

The fixer of the groups' membership, in simulation. No release had it.

## How it showed

Of 90 ranks, 89 were killed together. The last one's receive from any source, or from a distant rank, still waited well after `silence`.

## Cause

A rank's silence counts only once it has been asked to dial out, and each such request was a notice of its own. To avoid a storm of
them, a rank sought no further peer while 32 did not answer. So it found about 32 deaths in each silence.

## Fix

One notice asks all the ranks in a gap to dial the rank that searches it. They no longer count toward the limit.

## Cost

One more kind of notice. With 499 of 500 ranks killed, the survivor's search and its verdicts took under a second of CPU time in simulation.

## Test

`DeathsWithAllNeighbours.ShowAfterOneSilenceHoweverManyWentUnseen` in tests/sim/groups.
`Firewalls.ARankThatIsSoughtAcrossAGapIsAskedToDialOut` fails if the notice is ignored.

## Tried and failed

Lifting the limit and keeping a notice for each rank passed the test. It was dropped, because in a cut every rank beside a gap would
then queue n notices for each of n neighbours.
