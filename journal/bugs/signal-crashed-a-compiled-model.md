# A signal crashed a compiled model

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

Under `fullgraph=True`, the model raised at any handled signal (`torch/signal-crashes-a-compiled-model`).

## Cause

PyTorch tried to compile the backend's wrapper of the handler.

## Fix

All of the package's code is marked to be skipped, and so is all that this wrapper calls.

## Cost

None.

## Test

`test_a_signal_may_come_while_a_compiled_model_runs`.

## Tried and failed

Nothing.
