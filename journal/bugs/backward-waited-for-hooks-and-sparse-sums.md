# The backend waited in the middle of `backward()`

## Found by

The tester of PyTorch. The tester who did a user's work found the sparse case.

## How it showed

A model with experts deadlocked with `fp16_compress_hook`, or with a sparse embedding
(`torch/compression-hook-deadlocks-a-model-with-experts`, `torch/sparse-embedding-deadlocks-a-model-with-experts`). A hook whose callback
hid a collective until a later step failed with "the ranks differ".

## Cause

In a hook, `then` waited for its collective unless the callback's bytecode and history suggested that it was local. A sparse sum waited for
the ranks' sizes.

## Fix

[A hook's callbacks run on a thread that stops at their first collective](../callbacks-of-hooks.md). A sparse sum starts its gathers from
the `on_done` of its sizes, which keeps their place in the group's order.

## Cost

With eight small buckets over shared memory, a step with `fp16_compress_hook` took 7.3, 7.1 and 7.6 ms, against 6.3, 6.3 and 7.0. With
PowerSGD it took 16, 15 and 17 ms, against 15, 12 and 16. A tiny sparse sum took 210 to 420 µs, against 140 to 165. The machine was busy.

## Test

tests/system/torch/test_ddp_hooks.py.

## Tried and failed

Nothing.
