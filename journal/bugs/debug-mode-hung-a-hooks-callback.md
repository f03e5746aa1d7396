# PyTorch's debugging wrapper hung a hook whose callback communicates

## Found by

The tester of the clients.

## How it showed

Under `TORCH_DISTRIBUTED_DEBUG=DETAIL` the job waited until its timeout (`torch/debug-mode-hangs-a-hook-whose-callback-communicates`). Release 0.4 did not have it.

## Cause

The wrapper compares each call over Gloo before the backend sees it. So a callback's comparison raced with those of later buckets.

## Fix

A callback now stops in the dispatcher, which comes before the wrapper.

## Cost

Such a collective takes the GIL once more.

## Test

`test_callbacks_may_communicate_behind_the_debugging_wrapper`.

## Tried and failed

Nothing.
