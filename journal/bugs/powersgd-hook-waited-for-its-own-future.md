# A hook with PowerSGD hung if it completed its futures at the last bucket

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

A hook that clips by the norm of all buckets hung once PowerSGD began (`torch/powersgd-hook-that-clips-all-buckets-hangs`).

## Cause

The turn that ran the hook also waited for the future that it returned.

## Fix

That future's result is passed on by a callback.

## Cost

None.

## Test

`test_a_hook_with_powersgd_may_complete_a_future_at_a_later_bucket`.

## Tried and failed

Nothing.
