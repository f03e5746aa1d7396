# `last_call_took_effect` answered for an inner operation

## Found by

The tester of PyTorch.

## How it showed

After a kill it was true for a sparse sum that had summed nothing, an `all_gather_object` that had filled no list, and a sum that PyTorch's
debugging wrapper had stopped (`torch/failed-sparse-sum-is-said-to-have-taken-effect`,
`torch/failed-object-gather-is-said-to-have-taken-effect`, `torch/debug-mode-says-that-a-failed-sum-took-effect`). Refused calls and
`backward()` had the same fault.

## Cause

The answer was that of the last operation which the backend had seen.

## Fix

A sparse sum is one task, whose last operation stands for it. A kernel on the `c10d` operators notes every collective that raises before it
begins.

A call on objects keeps the tensors of its collectives if it raises. After the change, PyTorch's own function runs again on those. If it
asks for a collective that never began, the answer is false. Otherwise it has filled the caller's list. So nothing here knows which
collective is the last, or how objects are packed.

Asking raises if that unpickling fails, or if a failed bucket of `backward()` took effect, since its gradients were never copied out. The
collectives of a handler that interrupts a call do not replace that call.

A call that PyTorch's Python code refuses by its arguments, or that an exception ends before it reaches the operator, is still no call at
all.

## Cost

Each collective passes one more boxed kernel. On a busy machine a sum of four floats took 30, 42 and 47 µs, against 29, 35 and 39. A small
`all_gather_object` takes about 80 µs more.

## Test

tests/system/torch/test_took_effect.py fails each collective of 21 kinds of call, and aborts within each.

## Tried and failed

Having the program pass its exception would have left the guide's earlier programs with wrong answers, so it was not built.
