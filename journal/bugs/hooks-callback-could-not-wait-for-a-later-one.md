# A hook's callback that waited for a later bucket's hung `backward()`

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

A hook that clips by the norm of all buckets never returned (`torch/hook-callback-that-awaits-a-later-buckets-hangs`).

## Cause

All of a model's callbacks ran on one thread.

## Fix

As for other callbacks, the next one begins when one waits for a future that a later one may complete, or has run for half a second without communicating.
Their collectives keep their order, unless all earlier callbacks have waited for 30 s.

## Cost

If the last callback must communicate before the others can go on, the first step takes those 30 s.

## Test

`test_a_callback_may_wait_for_that_of_a_later_bucket` and `test_callbacks_that_pass_a_slow_one_still_communicate_after_it`.

## Tried and failed

Nothing.
