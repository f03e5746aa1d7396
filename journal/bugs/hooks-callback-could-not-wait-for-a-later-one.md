# A hook's callback that waited for a later bucket's hung `backward()`

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

A hook that clips by the norm of all buckets never returned (`torch/hook-callback-that-awaits-a-later-buckets-hangs`).

## Cause

All of a model's callbacks ran on one thread.

## Fix

Once a callback has waited for a program's own future for 30 s, the later ones begin on another thread. If one of them completes that future, that proves the need, and later steps do not wait.
Their collectives may pass a waiting callback, since labels guard those. Messages and other backends' calls may not.

A wait by other means than a future is **still open**.

## Cost

The first step takes those 30 s.

## Test

`test_a_callback_may_wait_for_that_of_a_later_bucket` and `test_callbacks_that_pass_a_waiting_one_still_send_after_it`. `test_a_callback_may_use_an_event_to_wait_for_a_later_bucket` is expected to fail.

## Tried and failed

Passing any callback after half a second, as outside hooks, also served events. It swapped two buckets' messages, and took a pause of the process for a wait
(`torch/hooks-callbacks-mix-their-messages`, `torch/pause-reorders-a-hooks-callbacks`).
