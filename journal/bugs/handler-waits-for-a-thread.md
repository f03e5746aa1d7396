# A signal handler that waited for a thread hung the job

## Found by

The tester of a user's work. Release 0.2 did not have it.

## How it showed

A handler joined a thread that was waiting for an earlier all-reduce. The all-reduce ended, but the thread was never told, and no
timeout ended its wait (`torch/handler-that-waits-for-a-thread-hangs`).

## Cause

A hold covers all of a group's collectives, and kept every result back until the handler returned. Only the handler's own thread
could end it.

## Fix

An operation that has ended under a hold is reported, with those before it, once another thread waits for it or polls it. Later
ones stay held, so the interrupted call's tensors still do not change.

Nothing shows that a handler waits for a callback, by an event that the callback sets, say. So in PyTorch a hold that keeps a Python
callback back for the group's timeout fails the group, and leaves the tensors as they are.

A handler's own look at any operation of the group also ended its hold, and tore its checkpoint
(`torch/torch-handler-that-checks-a-finished-work-tears-a-checkpoint`). One at a finished or earlier operation no longer does. In PyTorch
it still does if that has not started. If it has a future, the hold ends only once a callback starts a collective in the group, which the hold would keep
back (`torch/torch-handler-that-awaits-an-earlier-future-tears-a-checkpoint`).

## Cost

A handler that reads the very tensor for which another thread waits can see it change. One that outlasts the timeout fails the group
if a held call has a callback.

## Test

`Holding.LetsThroughOnlyWhatAnotherThreadAsksFor` and `FailsTheGroupAtItsLimitAndLeavesTheBuffer`, and
`test_a_handler_that_waits_for_a_thread_or_a_callback_does_not_hang` in tests/system/torch/test_interrupts.py, and
`test_a_handler_that_waits_for_an_earlier_sum_leaves_the_interrupted_one_alone` in tests/system/python/test_signals.py.

## Tried and failed

Dropped on paper: ending every hold after some time, and running callbacks under it. Either lets a slow checkpoint see its tensors
change with no error.
