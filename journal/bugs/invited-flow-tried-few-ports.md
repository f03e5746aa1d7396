# An invited flow tried only a few ports

## Found by

The last tester, in its record of groups under faults: `groups/dead-paths-fail-a-join` and `groups/dead-paths-fail-a-rank-behind-nat`.

## How it showed

With half of the ECMP paths dead, 11 to 21 of 60 jobs failed to join, however long their `silence`. Of 30 jobs with a rank behind NAT, about 10 failed.

## Cause

Each invitation reset the schedule of Hellos, which then began again at its first port. And a rank behind NAT was offered only three ports.

## Fix

An invitation resets only the waits, and the offers go through all of a flow's share of the ports. In three runs, 2 of 180 joins and none of 90 jobs behind NAT
failed. The tester's trial of a like change still saw 1 of 60 joins and 2 of 60 jobs behind NAT fail. That rest is not traced, and is **still open**.

## Cost

An endpoint that stays unanswered while it is invited opens up to 31 source ports, and not 6.

## Test

`InvitedSender.GoesOnToFurtherPortsWhileItsHellosAreLost` and both scripts, which failed before.

## Tried and failed

Nothing.
