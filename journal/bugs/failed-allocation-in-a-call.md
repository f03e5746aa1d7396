# A failed allocation in a call skipped or doubled a message

## Found by

The tester of the runtime.

## How it showed

Under a limit on memory, `receive` lost a message, `send` queued one and threw, and `receive_into` threw with its buffer
still posted. Other failed allocations crashed the process or left a stream `flowing` for ever. Destroying an endpoint
without memory aborted.

## Cause

The core relies on every stream being failed after an exception, but only its polls had that guard. The application's
calls changed it without one.

## Fix

Every call that changes the core passes `SharedReactor::change` or `ApplicationTransport::change`, which fail every
stream with `system`. Destructors allocate nothing that they cannot do without.

## Cost

A call that runs out of memory inside the core now stops the whole endpoint, as a poll already did.

## Test

tests/system/stream_memory fails each allocation of a transfer in turn, once and for good.

## Tried and failed

Nothing.
