# Packed integers could not be moved through a copy

## Found by

The tester of the clients.

## How it showed

A blocking broadcast of `torch.uint4` raised once the program had a signal handler
(`torch/torch-signal-handler-refuses-packed-integers`). One that was not contiguous had always raised.

## Cause

Such calls work on copies, and `Tensor::copy_` is not implemented for packed and bit types.

## Fix

The backend copies their elements as integers of the same size.

## Cost

None.

## Test

`test_copies_keep_every_type_and_layout` in tests/system/torch/test_interrupts.py, with all of PyTorch's types that are not quantized.

## Tried and failed

Nothing.
