# PyTorch accepted shapes that differ

## Found by

The testers of the connectors and of the clients.

## How it showed

Sparse tensors of 8 x 73 and 9 x 8 were summed, outputs of the wrong shape were filled flat, and coalesced lists were
summed across their tensors' ends (`torch/torch-sparse-shapes-differ-unnoticed`,
`torch/torch-wrong-shapes-are-laid-out-flat`, `torch-coalesced-splits-differ-unnoticed`).

## Cause

Sparse shapes were compared by a weak hash, and the others by their sizes alone.

## Fix

Sparse shapes are exchanged whole. Blocks of one size must have one shape, and a whole must be flat or be joined along
its first dimension. A coalesced sum compares a digest of its sizes.

## Cost

A coalesced sum of several tensors adds an empty broadcast.

## Test

`test_shapes_that_differ_are_refused` in tests/system/torch/test_like_gloo.py.

## Tried and failed

Nothing.
