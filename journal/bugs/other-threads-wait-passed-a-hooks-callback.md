# Another thread's `wait()` returned before a hook's callback had run

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

Half of the steps silently got sums in place of averages (`torch/other-threads-wait-passes-a-hooks-callback`).

## Cause

A wait looked only at the callbacks of its own thread's hooks.

## Fix

`wait()` and `is_completed()` also mind those of other threads, but do not let them communicate sooner.

## Cost

None.

## Test

`test_another_threads_wait_outlasts_a_hooks_callback`.

## Tried and failed

Nothing.
