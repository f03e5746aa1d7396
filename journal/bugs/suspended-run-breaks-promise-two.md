# A suspended run broke promise 2

## Found by

The tester of the operator's tools.

## How it showed

Ctrl-Z and `fg` of `taketurns run` across a listed kill or cut gave "Failures show: BROKEN" and exit code 1. The run was often
still trusted, so promise 3 was called broken too. The script is `lab/suspended-run-breaks-promise-two.py`.

## Cause

The launcher plays late whatever fell due while it was stopped, and nothing recorded that. The audit timed each stall from the
event's listed time, although no process had run. A wipe that was played late could break promise 1 in the same way.

## Fix

The launcher writes each round of its loop that took over 250 ms to `host.json`, as a lapse. Such a run is not trusted. No stall is
due from the start of a lapse until 1.25 s after its end, and a wipe or rollback counts until the end of a lapse that put it off.

## Cost

A lapse on one host suspends the check of stalls on all, since its switches may serve any job. Promise 4 is `untested` in such a run.

## Test

`TwoHosts.ALapseExcusesALateStallOnlyUntilItIsDueAgain`, `TwoHosts.AWipeThatALapsePutOffStillExplainsALostDisk`,
`Health.ALapseAloneMakesARunUntrusted`, and the script, which is part of `make test`.

## Tried and failed

Nothing. Withholding promise 2 from the whole run would have been simpler, but would pass a transport that hides a later outage.
