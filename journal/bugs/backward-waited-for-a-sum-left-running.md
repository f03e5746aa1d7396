# `backward()` waits for a sum that its hook has left running

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

With delayed gradients, each step waited for the slowest rank (`torch/backward-waits-for-a-sum-that-the-hook-left-running`).

## Cause

The end of the pass waits for every callback.

## Fix

None. This is **still open**.

## Cost

None.

## Test

`test_backward_does_not_wait_for_a_sum_that_the_hook_has_left_running` is expected to fail.

## Tried and failed

A model whose callbacks had never communicated waited only for those that its buckets needed. That was undone. A signal handler could run in the middle of a
left callback and save a torn checkpoint, and one that first communicated in a later step made the ranks differ.
