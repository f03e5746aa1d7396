# The audit exempted a job that named `taketurns` as its policy

## Found by

The tester of the operator's tools: `lab/audit-passes-a-late-job-that-names-its-policy`.

## How it showed

A burst took 7 times its equal-share time, and promise 3 was `kept`.

## Cause

Any job with a `policy` of its own counted as a guest that makes no promise.

## Fix

Only a job that names another policy is a guest.

## Cost

Such jobs' bursts move from `own_policy_worst_over_equal_share` to the main figures.

## Test

`OwnPolicy.ExemptsAJobFromTheBoundUnlessItIsTaketurns`, which failed before.

## Tried and failed

Nothing.
