# A handler ran between two waits, or in the middle of a change

## Found by

The tester of suspected faults. The tester of PyTorch found the second.

## How it showed

A handler saved a tensor that was half summed (`torch/torch-handler-between-two-waits-saves-a-torn-tensor`). Another found no group in
`elastic.grow` (`torch/handler-during-a-change-finds-a-dead-group`).

## Cause

Handlers were held only in a backward pass whose hook had waited.

## Fix

[One hold](../holding-handlers.md) covers unfinished collectives, `backward()` with hooks, batches, calls on objects and changes. A
collective that has stalled for 5 s can still change a tensor under a handler.

## Cost

A handler can be late by as long as a collective's data takes to move, or by 5 s if none moves. Calls cost nothing more while no signal is
held.

## Test

tests/system/torch/test_held_signals.py, where `test_a_stalled_sum_leaves_its_tensor_alone_during_a_handler` is expected to fail.

## Tried and failed

Nothing.
