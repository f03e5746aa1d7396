# The profiler showed none of PowerSGD's collectives

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

A step's profile had no sum (`torch/profiler-misses-the-collectives-of-powersgd`).

## Cause

The whole hook runs on the hooks' thread, which lacked the caller's thread-local state.

## Fix

It takes that state along.

## Cost

None.

## Test

`test_the_profiler_shows_the_sums_of_powersgd`.

## Tried and failed

Nothing.
