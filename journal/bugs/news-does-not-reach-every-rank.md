# News of deaths, departures and cuts did not reach every rank

## Found by

The tester of groups.

## How it showed

The last two ranks of eight never heard of each other's end. A farewell was lost in a cut, or to a late rank. A cut between
two ranks that were no neighbours ran into the timeout. A death waited for busy ranks. A rank that exited without a goodbye
failed the rest at the silence. A duplicate rank was told `aborted`.

## Cause

Neighbours were chosen once, only they were watched, and a closed group was forgotten after 2 s. A collective failed for a
death only if it exchanged data with that rank.

## Fix

The ranks on either side of a gap become neighbours, and so do two that cannot open a stream. A data stream that stays
stalled fails the group. A closed group goes on delivering its farewell. A death fails every collective whose closing barrier
this rank has not entered, and the silence of a dead rank fails nothing.

## Cost

A closed group keeps its senders for up to the silence, or the timeout if it never joined, when a neighbour does not answer.

## Test

`News.*` and `HealthyJobs.OutliveARankThatExitedWithoutAGoodbye` in tests/sim/groups/delivery_test.cpp.
`Joining.ASecondProcessThatClaimsARankIsTold` in tests/unit/collective/group_test.cpp.

## Tried and failed

Nothing.
