# A tensor's hook that waited for a callback by an event hung `backward()`

This page describes release 0.5. [Other rules have replaced its fix](../callbacks-of-hooks.md#without-clocks).

## Found by

The tester of the clients.

## How it showed

The pass never ended (`torch/tensor-hook-that-awaits-a-callback-hangs`). Release 0.4 did not have it.

## Cause

A callback that is stopped at its collective watched the training thread only while that ran the DDP hook.

## Fix

If it has a group of its own, it watches between the hooks too. There only a wait of the `threading` module counts, since a layer that is slow on one rank must not release that rank's callbacks.

## Cost

The first such wait takes 3 s. A bare lock or a polling loop between the hooks is **still open**, and so is a callback that shares its group, or uses one of Gloo. The last ran until [Gloo's sums were held](hooks-callback-swapped-gloos-sums.md), which was kept since it ends a wrong answer.

## Test

`test_a_tensors_hook_may_wait_for_a_callback_by_an_event`.

## Tried and failed

Releasing a callback that shares its group, after 30 s, was undone. The tester of the fixes showed that a layer which waits that long for a worker on one rank then fails the job.
`test_a_layer_may_wait_long_for_a_worker_on_one_rank` is that job.
