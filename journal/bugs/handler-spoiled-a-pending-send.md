# A signal handler spoiled a pending `isend`

## Found by

A tester.

## How it showed

The peer received freed memory after a handler's `share_memory_()`, or the weights that it had swapped in. A send's callback summed a tensor during the handler.

## Cause

Handlers waited only for collectives and receives.

## Fix

A pending send is in the way as a collective is.

## Test

`test_a_handler_follows_a_pending_send_and_its_callback`.
