# A shrink dropped a healthy rank and kept the faulty one

## Found by

The tester of membership.

## How it showed

A deaf host or a mended cut cost a healthy rank, and a newcomer took a member's place. A rank that got no data was kept for ever, and one that had been claimed could never
join again. The scripts in `membership` are `deaf-host-gets-a-healthy-rank-excluded`, `mended-cut-gets-a-healthy-rank-excluded`, `newcomer-takes-the-place-of-a-member`,
`shrink-keeps-a-rank-that-gets-no-data` and `claimed-rank-can-never-join-again`.

## Cause

The leader dropped whichever rank its first error named, with no accuser and no date.

## Fix

An error only says whom to probe. Each vote lists whom its voter cannot reach, and one rank of each pair is dropped. A rank that does not hear this one is not believed
about others' silences. An application disproves earlier news of its sender.

Probes are small, so a stream that had stalled while they passed counts without a new trial. One such stream does not say which end is at fault. A host whose own
data does not leave can therefore still cost one healthy rank before it is dropped.

## Cost

Up to a second before the vote, after a cut between two ranks.

## Test

`Shrink.NobodyBelievesTheDeathsThatADeafRankReports`, `Shrink.KeepsEveryRankIfTheCutHasBeenMended`, `Shrink.DropsARankWhoseLinkPassesProbesButNoData` and `Cuts.*`.

## Tried and failed

Nothing.
