# A quick change left Gloo waiting for a frozen rank

## Found by

The tester of the clients.

## How it showed

After a shrink, dropping an old Gloo group blocked until Gloo's timeout (`torch/quick-shrink-leaves-gloo-waiting-for-a-frozen-rank`).

## Cause

Gloo's groups were disconnected only while the vote lasted, and from 2 s on. Most votes are quicker.

## Fix

After the change, each Gloo group that has lost a rank gets the rest of those 2 s to become idle, and is otherwise disconnected. Groups of survivors are left to finish their calls.

## Cost

A change takes 2 s beside such a group if it has had `isend` or `irecv`, or if the process has other threads than daemons.

## Test

`test_a_quick_change_ends_gloos_calls_that_wait_for_a_lost_rank`.

## Tried and failed

Disconnecting under `TORCH_GLOO_LAZY_INIT` too aborted a survivor in 4 of 12 jobs, as the tester of the fixes showed. Such groups are left alone, so their waits are **still open**.
