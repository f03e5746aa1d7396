# A run succeeded on a full state disk

## Found by

The tester of the operator's tools.

## How it showed

Nothing was delivered, yet `run` exited 0 and blamed promise 3.

## Cause

A worker only logged its stream's `storage` error.

## Fix

The worker throws the error, so the launcher names the disk and exits 1. The audit of such a folder says that a disk failed.

## Cost

None.

## Test

`test_a_disk_that_takes_no_state_fails_the_run` in tests/system/launch/test_run_command.py.

## Tried and failed

Nothing.
