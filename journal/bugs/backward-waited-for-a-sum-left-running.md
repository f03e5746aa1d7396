# `backward()` waited for a sum that its hook had left running

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

With delayed gradients, each step waited for the slowest rank (`torch/backward-waits-for-a-sum-that-the-hook-left-running`).

## Cause

The end of the pass waited for every callback.

## Fix

If a model's callbacks have never communicated, later passes wait only until the buckets' futures are done and no callback is due.

## Cost

If such a callback first communicates in a later step, it can race with the program's calls, and the ranks then differ.

## Test

`test_backward_does_not_wait_for_a_sum_that_the_hook_has_left_running`.

## Tried and failed

Nothing.
