# `status` called a cancelled job failed

## Found by

The tester of the fixes to `status`.

## How it showed

A signal reached one host of a healthy job a moment before the others. The job was `failed`, and that host's rank `dead`.

## Cause

[To name a death under a launcher](status-missed-a-death-under-a-launcher.md), `status` took the rank that the others had seen go. Across hosts, a cancellation leaves the same files.

## Fix

A launcher signals all the ranks of a host at once, so only a witness on the rank's own host makes it `dead`. That is the case under torchrun, whose agent stops only its own ranks.
Otherwise the job is `unknown`, and the new finding `went_first` names the rank and both causes.

## Cost

A real death is also `unknown` if the rank was alone on its host, and the launcher stopped the other hosts within 0.8 s. The rank is still named.

## Test

`Recorded/Waits.OnlyARankOnItsOwnHost*`, `Status/VerdictSearch.*KilledOrCancelled*` and `status/status-calls-a-job-cancelled-host-by-host-failed`.

## Still open

Ranks of one host that are stopped milliseconds apart look like a death under torchrun (`status/status-calls-a-cancelled-job-failed`). Only the signal that ended the first rank differs.
A handler could record that, but would change how every job takes the signal. A survivor could read it from `/proc`, but would race with the launcher's `wait`, and delay the write that names the rank.
