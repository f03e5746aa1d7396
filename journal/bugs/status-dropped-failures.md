# `status` dropped a failure, or kept one that was over

## Found by

The testers of the operator's tools.

## How it showed

A job that had crashed or timed out showed as `ended` or `running`, and one that had recovered as `failed`.

## Cause

A failure counted only with a dead rank to blame, was written only at the next interval, and was cleared only by a new generation.

## Fix

A failed call or a death is written at once, and is cleared by a later call's success. It fails the job with or without a culprit. Files that merely stop make a job `unknown`.

## Cost

A failed call or a death causes one more write of the status file. A job whose files merely stop gets no verdict.

## Test

`Recorded/Waits.AFailedCall*`, `Recorded/Waits.OnlyAJob*` and `FailedCall.*`.
