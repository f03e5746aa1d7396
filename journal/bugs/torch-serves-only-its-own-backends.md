# Parts of PyTorch count on Gloo or NCCL

## Found by

The testers of a user's work and of the clients.

## How it showed

A sharded checkpoint asked for CUDA, and `breakpoint()` timed the job out (`torch/fsdp-sharded-checkpoint-asks-for-cuda`,
`torch/breakpoint-times-out-the-job`). PyTorch 2.7's pipelines computed on activations that had not arrived
(`torch/torch-pipeline-computes-on-unreceived-activations`).

## Cause

PyTorch tests for Gloo by name or by type, and its old pipelines wait only for the last work of a batch.

## Fix

shims.py wraps those functions, for this backend's groups only.

## Cost

None.

## Test

`test_a_sharded_tensor_*`, `test_pytorch_s_private_function_*` and `test_a_pipeline_*` in tests/system/torch/test_like_gloo.py.

## Tried and failed

Declaring that the backend coalesces would make `batch_isend_irecv` return one work, and break programs that index
Gloo's list.
