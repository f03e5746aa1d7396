# The alerts blamed a spare, and missed a deadlock

## Found by

The tester of the operator's tools: `status/alert-blames-a-spare-for-a-deadlock`.

## How it showed

A spare waited to join a job whose ranks were in a deadlock. `TaketurnsRankHung` fired for the spare, and `TaketurnsAllRanksWait` did not fire. An excluded process had the same effect, under its old number.

## Cause

The rules took every live process of a job's name for one of its ranks.

## Fix

They leave out processes without a number, if the job has any with one. An excluded process states no number in its series.

## Cost

A spare to which its launcher has given a `RANK` still counts. A rank without that variable that is stuck before its first group raises `TaketurnsAllRanksWait`, which names nobody.

## Test

Every case of `Status/VerdictSearch` now has a spare beside its job. `Recorded/Waits.AnExcludedProcess*`, `status/alert-blames-an-excluded-process` and the tester's script.
