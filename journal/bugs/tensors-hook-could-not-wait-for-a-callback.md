# A tensor's hook that waited for a callback by an event hung `backward()`

## Found by

The tester of the clients.

## How it showed

The pass never ended (`torch/tensor-hook-that-awaits-a-callback-hangs`). Release 0.4 did not have it.

## Cause

A callback that is stopped at its collective watched the training thread only while that ran the DDP hook.

## Fix

It watches between the hooks too. There only a wait of the `threading` module counts, since a layer that is slow on one rank must not release that rank's callbacks.

## Cost

The first such wait takes 3 s, or 30 s if the callback shares its group. A bare lock or a polling loop between the hooks still hangs.

## Test

`test_a_tensors_hook_may_wait_for_a_callback_by_an_event`.

## Tried and failed

Nothing.
