# The audit wanted a gain from jobs that share no link

## Found by

The tester of the operator's tools: `lab/audit-wants-a-gain-from-jobs-that-share-no-link`.

## How it showed

Jobs with a `skew` of 20 ms ran at 1.073 under both policies, and promise 4 was broken.

## Cause

Any slowdown over 1.05 that no overload explained counted as something to gain.

## Fix

There is nothing to gain where no link carries two jobs.

## Cost

None. Jobs that share a lightly used link [were mended later](audit-blamed-skew-and-misnamed-a-late-burst.md).

## Test

`Gain.IsNotDueFromJobsThatShareNoLink`, which failed before.

## Tried and failed

Nothing.
