# A newcomer with the job's `PrefixStore` missed every `new_group`

## Found by

The tester of the clients.

## How it showed

The call timed out (`torch/newcomer-with-a-prefixed-store-misses-new-group`).

## Cause

A change took all prefixes off the members' store, and `join` took none off the newcomer's.

## Fix

Both now pass through the one place that takes them off.

## Cost

None.

## Test

`test_a_newcomer_may_pass_the_jobs_prefixed_store`.

## Tried and failed

Nothing.
