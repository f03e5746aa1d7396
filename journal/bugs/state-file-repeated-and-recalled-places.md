# A state file repeated its places, and recalled forgotten ones

## Found by

The tester of the core. The second fault was its lead.

## How it showed

A receiver that read behind a backlog was killed. A sender that had lost its state could then not flush 2,000 messages back
(`durable/backlog-pushes-handed-over-places-off-the-disk`).

## Cause

The last place of each save of the [arrivals](restored-history-vouched-for-other-bytes.md) was counted twice, so the ring held as little as half the history.
Each restart also saved its backlog's places again (`durable/restarts-push-handed-over-places-off-the-disk`).

A long save also writes only one copy of each page, and loading took the other copy's places from the ring's lap before. If the later pages had
fewer places than the history holds, those came back, even after the stream had dropped them as another run's.

## Fix

A save adds its cursor only if that is not the last place already, and an arrival that the file has is not saved again. Loading ignores the copies from before the ring's oldest page.

## Cost

None.

## Test

`ReceiverJumpsAhead.KeepsItsArrivals*`, `CursorFileTest.SavesAPlaceOnce*` and `CursorFileTest.RecallsNoForgottenPlace*`, which failed before.

## Tried and failed

A backlog with other bytes at each restart **still** pushes earlier places off the disk, since each takes its turn in the ring
(`ReceiverJumpsAhead.OpenBugManyKills*`). Writing the whole history again before the ring laps it was rejected without a trial: loading takes an earlier place
for a step back, so a crash in the middle would drop the later ones.
