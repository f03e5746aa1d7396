# PyTorch's caches kept an earlier generation

## Found by

The tester of the clients.

## How it showed

After a change, a sum over a new mesh ran over a subgroup, and compiled code divided by the old size
(`torch/new-mesh-after-a-change-sums-over-the-wrong-ranks`, `torch/compiled-mean-keeps-the-old-size-after-a-shrink`).

## Cause

PyTorch takes meshes of one shape for equal, and hands out cached ones, which name their groups. Those names began again at 0 in each
generation. The compiler takes ranks and sizes for constants.

## Fix

Each generation has its own range of names, so whatever is stale fails. A change also resets the compiler, and clears DTensor's caches.

## Cost

Compiled code recompiles after each change. A program that uses DTensors pays one pass over its objects.

## Test

`test_neither_meshes_nor_compiled_code_keep_an_earlier_generation` in tests/system/torch/test_elastic.py.

## Tried and failed

On paper, making the meshes of different generations unequal. A program could then no longer copy its old tensors into new ones.
