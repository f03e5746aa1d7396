# A signal handler with a barrier undid a blocking sum

## Found by

The tester of the clients.

## How it showed

While a blocking sum waited for a late rank, a handler swapped other weights in, met the other rank at a barrier, and put the weights back.
The sum succeeded and left the rank's own values (`torch/torch-handler-with-a-barrier-undoes-a-sum`).

## Cause

The call [worked on a copy](handler-changes-a-blocking-calls-tensors.md), but any later collective that ended wrote that copy back, here in
the middle of the handler.

## Fix

Such a call writes its results back itself, once its handlers have returned. A handler's collective on the very same tensors must see the
results, as on the ranks whose handlers run after the call, so it gets them first. If the handler also changes those tensors, before or after,
nothing tells which values are meant to stay, and the group fails.

## Cost

A handler that only makes a barrier now sees the old values after it. One that reduces the interrupted tensor and then scales it gets an error.
A call that stalls hashes its tensors once, since PyTorch's version counter misses changes through `.data` or NumPy
(`torch/torch-handler-that-swaps-and-gathers-undoes-a-sum`).

## Test

`test_a_handlers_own_collective_does_not_undo_a_blocking_sum` in tests/system/torch/test_interrupts.py.

## Tried and failed

Dropped on paper: writing the results a second time at the call's end. A checkpoint that is saved after the barrier would hold the sum
in place of what the handler swapped in.
