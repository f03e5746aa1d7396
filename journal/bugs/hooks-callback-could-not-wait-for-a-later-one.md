# A hook's callback that waited for a later bucket's hung `backward()`

This page describes release 0.5. [Other rules have replaced its fix](../callbacks-of-hooks.md#without-clocks).

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

A hook that clips by the norm of all buckets never returned (`torch/hook-callback-that-awaits-a-later-buckets-hangs`).

## Cause

All of a model's callbacks ran on one thread.

## Fix

Once a callback has waited for a program's own future, or stood still in the program's code, the later ones begin on another thread. If one of them completes that future, that proves the need, and later steps do not wait.
It takes half a second, as in 0.4, if the hook is known only to compute. Otherwise it takes 30 s, since callbacks that communicate never overlapped in 0.4, and may share a buffer.

A later callback still waits for an earlier one on the same work. So do its messages and its calls of other backends. Its collectives may pass only a callback that waits for a future, since labels guard those.

A wait by an event or a lock is **still open** in a hook whose callbacks communicate. It looks like a slow upload on one rank, which a collective must not pass.

## Cost

A first step with several buckets takes those 30 s. Callbacks that only compute may overlap one that stands still, as they do with Gloo.

## Test

In tests/system/torch/test_ddp_hooks.py, `test_a_callback_may_wait_for_that_of_a_later_bucket` and the tests after it. `test_a_callback_may_use_an_event_to_wait_for_a_later_buckets_collective` is expected to fail.

## Tried and failed

Passing any callback after half a second, as outside hooks, also served events. It swapped two buckets' messages, and took a pause of the process for a wait
(`torch/hooks-callbacks-mix-their-messages`, `torch/pause-reorders-a-hooks-callbacks`).
