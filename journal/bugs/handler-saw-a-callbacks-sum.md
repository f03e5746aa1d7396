# A signal handler saw half of a sum that a callback had begun

## Found by

The tester of the clients.

## How it showed

It saved [1, 1, 2, 2] (`torch/handler-sees-the-async-sum-of-a-callback`).

## Cause

Handlers waited only for the main thread's collectives.

## Fix

They wait for those of callbacks too.

## Cost

Beside an endless chain of callbacks, a handler can be 5 s late.

## Test

`test_a_handler_waits_for_a_sum_that_a_callback_has_begun`.

## Tried and failed

Nothing.
