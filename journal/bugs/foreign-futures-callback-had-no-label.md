# The callback of another backend's future had no label

## Found by

The tester of suspected faults.

## How it showed

A sum that a Gloo future's callback started was swapped with a plain one (`torch/torch-callback-of-a-gloo-future-swaps-two-sums`).

## Cause

Only the callbacks of this backend's futures and of the program's own were labelled.

## Fix

Every callback that Python attaches is labelled. One that C++ attaches cannot be: on a future that is done, it runs at once on the caller's
thread, and nothing tells it from a plain call. A label by thread would therefore fail right programs by chance. Such callbacks are paired
by their order, as with Gloo.

## Cost

One small object for each callback of any future.

## Test

`test_the_callback_of_another_backends_future_is_paired_with_no_plain_call` in tests/system/torch/test_pairing.py.

## Tried and failed

Nothing.
