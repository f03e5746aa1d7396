# `status` missed waits that no group knows of

## Found by

The tester of the operator's tools: `status/status-misses-a-hang-in-new-group` and `status/status-blames-the-nccl-rank-that-awaits-a-connection`.

## How it showed

A job that hung in `new_group` was `running`. Under NCCL, the rank that waited in `accept` was called stuck. No alert fired for a deadlock.

## Cause

Both waits come before any group or stream exists, so nothing recorded them. The alert needed a rank that does not wait.

## Fix

An `OutsideWait` records the ranks that a process waits for, for as long as it lives. PyTorch holds one in the store, and the plugin holds one while `connect` or `accept` has no result. `TaketurnsAllRanksWait` fires if every live rank has waited 15 s.

## Cost

One more public header, for the PyTorch backend. A wait in `init_process_group` is still not shown, since no rank has a file by then.

## Test

`Recorded/Waits.ARankThatHasNotComeToTheStore*`, `Status/VerdictSearch.*/Deadlock` and the scripts.
