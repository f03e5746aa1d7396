# A signal handler saw half-reduced tensors

## Found by

The tester of the connectors.

## How it showed

A handler that saved a checkpoint saved weights of which 35% were reduced
(`connectors/torch-handler-sees-half-reduced-weights`). Python's groups did the same.

## Cause

Every handler ran every 50 ms of a wait, while the collective wrote to the tensor.

## Fix

Both bindings wait through one `SignalGate`. While the group's progress count grows, and for a second after, only Ctrl-C
with the default handler gets through.

A handler still runs during a collective that has stalled, or that no peer has begun, since a job must be able to stop
then. If the collective goes on meanwhile, that handler can see it.

## Cost

A handler can wait as long as a collective's data takes to move.

## Test

`test_a_handler_does_not_see_a_sum_that_is_under_way`, in tests/python/test_signals.py and
tests/torch/test_interrupts.py. `test_a_handler_that_began_before_a_late_rank_came_sees_no_change` shows what is left, and
is expected to fail.

## Tried and failed

Nothing.
