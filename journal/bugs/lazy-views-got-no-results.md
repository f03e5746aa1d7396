# Lazily conjugated or negated tensors got no results in PyTorch

## Found by

The tester of the clients.

## How it showed

`reduce` of `t.conj()`, and `all_reduce` of `t.conj().imag` or of a sparse complex tensor, returned with the tensor unchanged
(`torch/torch-lazy-views-are-not-reduced`). They do with Gloo too.

## Cause

The schemas of c10d's operators mark no argument as written. So PyTorch's dispatcher replaces a lazy view by a copy, and never writes that back.
For a sparse complex tensor, `all_reduce` passes a real view of it, and the new entries went to that view alone.

## Fix

The backend registers a kernel for those operators under the keys `Conjugate` and `Negative`. It passes the tensors on as they are if the group has this
backend, which already stages such views. For other groups it makes the copies that PyTorch does. A shim in `all_reduce` refuses a sparse complex tensor.

## Cost

None for other tensors, which never reach that kernel.

## Test

`test_results_reach_lazily_conjugated_and_negated_tensors` in tests/system/torch/test_usage.py, which also checks a Gloo group beside it.

## Tried and failed

Dropped on paper: a plain fallthrough for those keys. Gloo would then send the raw memory of a lazy input. Refusing the real view in the backend
missed inference mode, where PyTorch records no views.
