# `status` missed a death under torchrun, and invented one among forked workers

## Found by

The tester of the operator's tools: `status/status-misses-a-death-under-torchrun` and `status/status-calls-a-job-of-forked-workers-failed`.

## How it showed

A job whose rank was killed was `unknown`, or `ended` if the rank had raised. A job whose workers all succeeded and ended with `_exit()` was `failed`.

## Cause

A death is confirmed 0.8 s after its connection closes, and torchrun stops the other ranks within 0.1 s. The state went by the last file alone. Files that stop after a recorded death were always taken for a launcher's stop.

## Fix

Each group records the first rank to close its connection without a goodbye, and that is written at once. If the files of a launcher's own processes then stop, that rank is named. A process also records its exit code. A job has `ended` only if all the ranks that ran until its end say so.

## Cost

One more write when a rank goes. The launcher's signal can still come before that write, which takes a few milliseconds, and the job is then `unknown`. A job that an operator cancels host by host [then showed as `failed`](status-called-a-cancelled-job-failed.md).

## Test

`Status/VerdictSearch.*UnderALauncher`, `Recorded/Waits.ForkedWorkers*` and `Recorded/Waits.AJobOfWhichOnlySome*`.

## Considered

A handler for SIGTERM would close the race. It was not built, since it would change how every job with a status folder takes that signal.
