# `backward()` waited for a sum that a hook had left running

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

A step took as long as the slowest rank, although DDP did not need the sum (`torch/backward-waits-for-a-sum-that-the-hook-left-running`).

## Cause

The end of the pass waited for all of the hook's callbacks, since any may start a collective.

## Fix

None. This is **still open**.

## Cost

None.

## Test

`test_backward_does_not_wait_for_a_sum_that_the_hook_has_left_running` is expected to fail.

## Tried and failed

Leaving the callback with nothing waiting for it let its collective race with the next, and tore checkpoints
(`torch/callback-that-a-hook-left-running-is-unordered`, `torch/handler-runs-beside-a-callback-left-running`).

The second try moved the wait to whatever could race: the thread's next collective, a signal handler, a change and leaving. It passed those scripts, and was undone too. The tester of the fixes showed two wrong answers
(`torch/side-sum-leaves-a-buckets-callback-unrun`, `torch/handler-runs-inside-a-call-behind-a-left-callback`) and two needless failures (`torch/left-callback-is-overtaken`, `torch/left-turn-makes-the-next-hook-differ`).
Whether a callback is left depends on timing, and so differs between the ranks. Lost overlap is the lesser harm.
