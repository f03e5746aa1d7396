# `aio.messages` ended after a timeout

## Found by

The tester of the connectors.

## How it showed

After one cancelled wait, the iteration ended cleanly with 3 of 10 messages
(`bindings/aio-messages-ends-early-after-cancel`).

## Cause

It was an asynchronous generator, which any exception finishes for good.

## Fix

It is a class that stops only after it has handed over the stream's end.

## Cost

None.

## Test

`test_an_iteration_goes_on_after_a_timeout` in tests/system/python/test_sharing.py.

## Tried and failed

Nothing.
