# A signal handler of `asyncio` could see half a result

## Found by

A reading of the code.

## How it showed

The handler read a tensor whose sum had begun after the signal.

## Cause

The loop runs its handlers later than the Python handler that the backend wraps.

## Fix

The loop waits for the collectives just before each handler.

## Cost

None.

## Test

`test_an_event_loops_handler_waits_for_a_sum_that_began_after_the_signal`.

## Tried and failed

Nothing.
