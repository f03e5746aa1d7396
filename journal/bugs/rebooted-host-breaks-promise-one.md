# A host that rejoined after SIGTERM broke promise 1

## Found by

The tester of the operator's tools.

## How it showed

The audit said that bytes were delivered twice.

## Cause

The launcher deleted its workers' disks however it ended.

## Fix

A host of several keeps them unless the run reached its end.

## Cost

Such disks stay until the next run in that folder.

## Test

`test_hosts_that_rejoin_keep_their_logs_and_disks` in tests/system/launch/test_run_command.py.

## Tried and failed

Nothing.
