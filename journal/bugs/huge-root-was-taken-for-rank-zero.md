# A huge root was taken for rank 0

## Found by

The tester of the clients.

## How it showed

In PyTorch, a broadcast from root 2^32 ran as one from rank 0.

## Cause

The root was narrowed to an `int` before it was checked.

## Fix

A root that does not fit is refused.

## Cost

None.

## Test

`test_an_average_of_integers_goes_with_no_other_call`, among its refused calls.

## Tried and failed

Nothing.
