# The NCCL plugin failed 3 s after the silence if only its data was dropped

## Found by

A review of the known limits.

## How it showed

With large packets dropped and a silence of 6 s, requests failed after 9.4 s.

## Cause

The silence was counted from when the stream showed as stalled, which takes over 2 s with slow heartbeats.

## Fix

While the peer answers otherwise, a sender counts from when its data last moved. A whole cut is counted as before, so one just under the silence still fails nothing.

## Cost

None.

## Test

`Faults.ASendOfWhichNothingPassesFailsAtTheSilence`.

## Tried and failed

This does not mend the case in which the short ends of slices pass one by one. Each counts as progress, and 14 of 20 runs on busy cores took 9 to 22 s
(`OneEnd.OpenBugFailsLateWhileTheShortEndsOfItsSlicesPass`). The stream itself flows again at each, so the fix belongs there.
