# `backward()` waited for a sum that a hook had left running

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

A step took as long as the slowest rank, although DDP did not need the sum (`torch/backward-waits-for-a-sum-that-the-hook-left-running`).

## Cause

The end of the pass waited for all of the hook's callbacks, since any may start a collective.

## Fix

The wait has moved to whatever could race with them: the thread's next collective, another model's callbacks, a signal handler, a change, and leaving.
So the order of the collectives is the one that it was.

## Cost

The next collective waits for the sum, in whatever group it is. If its caller holds a lock that the callback needs, it goes on after 3 s, and later passes wait as before.
They also do if several models have hooks, or if `backward()` runs on another thread than the main one.

## Test

`test_backward_does_not_wait_for_a_sum_that_the_hook_has_left_running` and `test_nothing_overtakes_the_callback_of_a_sum_that_was_left_running`.

## Tried and failed

Leaving the callback with nothing waiting for it let its collective race with the next, and tore checkpoints
(`torch/callback-that-a-hook-left-running-is-unordered`, `torch/handler-runs-beside-a-callback-left-running`).
