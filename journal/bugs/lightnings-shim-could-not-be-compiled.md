# Beside Lightning, compiled code could not call `get_backend`

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

It raised `Unsupported` (`torch/lightning-makes-get-backend-uncompilable`).

## Cause

The shim looks at its caller's frame.

## Fix

It does not while it is being compiled.

## Cost

None.

## Test

`test_compiled_code_may_ask_for_the_backend_beside_lightning`.

## Tried and failed

Nothing.
