# PyTorch's waits returned before the callbacks, or ran them

## Found by

The testers of the connectors, of a user's work and of the clients.

## How it showed

`wait()` and `barrier` returned before a callback had averaged (`torch/torch-wait-returns-before-callbacks`,
`torch/barrier-returns-before-future-callbacks`). A callback took the waiter's autocast mode or swallowed its Ctrl-C
(`torch/callback-takes-the-waiters-autocast`, `torch/torch-signal-is-swallowed-by-callback`), and so did the sum of
a sparse tensor (`torch/torch-sparse-sum-takes-the-waiters-autocast`). A callback that waited for a later future hung
(`torch/torch-callback-waits-for-sibling-hangs`). A polled barrier, and `result()`, came before the results
(`torch/torch-polled-barrier-passes-earlier-results`, `torch-result-gives-unfinished-tensors`).

## Cause

A work counted as complete before its future was, any waiter completed the future, and one thread served all the futures
of a caller.

## Fix

A task ends, is settled, and is finished only after its callbacks. Only the backend's threads complete futures, in order
for each group, and the next begins when one waits or is slow. Settling takes earlier results first, and ignores the
thread's modes.

## Cost

A wait for a work whose future was asked for takes two hand-overs between threads. Other waits take none.

## Test

tests/system/torch/test_callbacks.py, and `test_ctrl_c_at_the_end_of_a_wait_raises_and_aborts` in test_interrupts.py.

## Tried and failed

Nothing.
