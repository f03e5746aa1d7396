# An error that `backward()` had caught cancelled a hook's callbacks

## Found by

The tester of the clients.

## How it showed

A layer caught the error of an inner `autograd.grad`, and the step failed all the same (`torch/caught-error-in-backward-cancels-a-hooks-callbacks`). Release 0.4 did not have it.

## Cause

Any pass that raised cancelled all of its thread's callbacks.

## Fix

An inner pass cancels only those that were attached during it.

## Cost

None.

## Test

`test_an_error_that_the_backward_pass_catches_cancels_no_callback`.

## Tried and failed

Nothing.
