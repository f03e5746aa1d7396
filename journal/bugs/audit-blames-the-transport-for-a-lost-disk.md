# The audit blamed the transport for a host's lost disk

## Found by

The tester of the operator's tools: `lab/host-that-rejoins-without-its-state-breaks-promise-one`.

## How it showed

A host rejoined a run with an empty `--state`, as `/tmp` is after a reboot. Its jobs caught up, but the audit called promise 1 broken.

## Cause

The audit knew only of the lost disks that the scenario lists.

## Fix

A worker's process looks for its state folder before the transport does. If it is gone, and an earlier process has run, the log says `lost_disk`.
A host that has also lost its `--out` says so in `host.json`, and the audit then exits 3 (`lab/host-that-rejoins-without-its-logs-breaks-promise-one`).

## Cost

The audit of an earlier release cannot read such a log.

## Test

`test_a_host_that_rejoins_without_its_disks_breaks_no_promise`, which failed before.

## Tried and failed

Nothing.
