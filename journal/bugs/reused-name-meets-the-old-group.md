# A group met the remains of the last one of its name

## Found by

The tester of the groups' fixes.

## How it showed

Ranks that made a group of one name for each step failed with `peer_restarted` under 10% loss.

## Cause

A rank that had left still refused newcomers. And a new group dropped its predecessor's undelivered farewell, so a peer that was still
in the old group saw a second sender.

## Fix

A rank that has left or failed refuses nobody. A new group opens no stream until its predecessor has told the ranks that are in both.

## Cost

None while all ranks are reachable. Otherwise the join starts up to 0.2 s after the farewell has arrived.

## Test

`ReusedNames.*` in tests/sim/groups, `FaultSearch.HealthyJobsEndWell`, and
tests/reproducers/groups/reused-group-name-fails-after-a-lost-goodbye.sh.

## Tried and failed

At first that held only for a predecessor that had joined. [One that had not](unjoined-group-loses-its-place.md) was dropped.
