# The audit blamed a long burst for the end of the run

## Found by

The tester of the operator's tools: `lab/audit-blames-a-long-burst-for-the-end-of-the-run`.

## How it showed

A checkpoint that needed 16 s was cut at 13 s by the end of the run. It "failed without cause", and promise 3 was broken.

## Cause

Every unfinished burst counted as a breach.

## Fix

One that the end of the run cuts within its bound makes the promise `untested`. The figures still count it as failed.

## Cost

None.

## Test

`EndOfTheRun.*`, which failed before.

## Tried and failed

Nothing.
