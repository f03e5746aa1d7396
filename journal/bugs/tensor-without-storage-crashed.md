# A tensor whose storage had been freed crashed the rank

## Found by

The tester of the clients.

## How it showed

`all_reduce` of a tensor whose storage was resized to nothing, as FSDP does to a parameter's, ended in a segmentation fault
(`torch/torch-tensor-without-storage-crashes`). It does with Gloo too.

## Cause

A tensor keeps its shape when its storage shrinks, and the backend trusted the shape.

## Fix

Every tensor's extent is compared with its storage before the call starts.

## Cost

None.

## Test

`test_odd_tensors` in tests/system/torch/test_usage.py.
