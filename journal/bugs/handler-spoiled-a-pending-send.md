# A signal handler spoiled a pending `isend`

## Found by

A tester.

## How it showed

The peer received freed memory after a handler's `share_memory_()`, or the weights that it had swapped in. A send's callback summed a tensor during the handler.

## Cause

Handlers waited only for collectives and receives.

## Fix

A send's future is held as a receive's is, and the group fails once a handler has moved its storage. A peer that receives before the handler returns still gets what the memory holds.

Waiting for sends as for collectives cured that too, and was undone. Ranks whose signal comes between an `isend` and its `irecv` then stand for each other, and run their handlers at different places. Such a program works with Gloo, and test_intrusions.py has it. The cure needs other memory for a send, which the library cannot give.

## Test

`test_a_handler_spoils_no_pending_send*`, of which one case is an expected failure.
