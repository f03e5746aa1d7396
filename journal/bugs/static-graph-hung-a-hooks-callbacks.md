# A static graph's first `backward()` hung if a hook's callback communicated

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

With parameters of two types, the pass never returned (`torch/hook-hangs-a-static-graph-with-two-buckets`).

## Cause

In that pass the last bucket's hook let the callbacks communicate. But DDP gives each bucket the index 0 there, so of several none is the last.

## Fix

Each hook of that pass waits for its callbacks. All gradients are ready by then, so that holds nothing up.

## Cost

That one pass sums its buckets one after the other.

## Test

`test_callbacks_may_communicate_in_a_static_graph_with_several_buckets`.

## Tried and failed

Nothing.
