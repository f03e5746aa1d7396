# A batch of messages postponed blocking sums

## Found by

The tester of PyTorch.

## How it showed

A blocking `all_reduce` returned unsummed if another thread, or the code that its handler had interrupted, was in `batch_isend_irecv`
(`torch/sum-beside-a-batch-of-messages-returns-unsummed`, `torch/handlers-sum-within-a-batch-returns-unsummed`). Two threads' batches raised
`KeyError` (`torch/batches-of-two-threads-raise-a-key-error`).

## Cause

A batch entered PyTorch's coalescing manager, whose state belongs to the whole group. While that is set, sums are only collected.

## Fix

A batch has a manager of its own, which never sets that state, and holds handlers until all its messages are posted. A program's own
`_coalescing_manager` still collects sums, as it does with Gloo, and now always stops after an exception.

## Cost

About 12 µs for a batch of two messages, with the checks of its tensors.

## Test

tests/system/torch/test_intrusions.py compares generated programs with Gloo, with a handler's or a thread's calls at each entry to the
backend.

## Tried and failed

Nothing.
