# A future that a worker had completed early made the ranks differ

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

A correct job failed (`torch/hook-with-a-worker-thread-makes-the-ranks-differ`).

## Cause

The callback of a program's own future ran on the completing thread, but was put off to the end of `backward()` if the future was done already.

## Fix

It runs at once, as with Gloo. It is still put off if one of the hook's other callbacks may have completed the future, since it follows that one on the other ranks.

## Cost

None.

## Test

`test_a_callback_keeps_its_place_if_a_worker_has_completed_its_future_early`.

## Tried and failed

Nothing.
