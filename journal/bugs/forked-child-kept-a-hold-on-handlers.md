# A child that was forked during a call never ran a signal handler

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

A pool's thread replaced a worker while the main thread was in `all_gather_object` (`torch/child-forked-during-a-hold-never-runs-handlers`).

## Cause

The child inherited the main thread's hold, but not the frame that would end it.

## Fix

It keeps the holds only if the main thread has forked.

## Cost

None.

## Test

`test_a_child_that_another_thread_forks_during_a_call_runs_its_handlers`.

## Tried and failed

Nothing.
