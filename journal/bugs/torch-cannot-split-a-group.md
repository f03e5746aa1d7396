# PyTorch could not split a group

## Found by

The tester of the clients.

## How it showed

`ProcessGroup.split_group` raised "missing implementation of split" (`torch/torch-group-cannot-be-split`). `init_device_mesh` ends there in a job
that is bound to a GPU, as one with `"cpu:taketurns,cuda:nccl"` often is.

## Cause

PyTorch splits every backend of the parent, and this one had no `split()`.

## Fix

The subgroup takes its parent's endpoint and addresses, and a name that comes from the parent's, so it needs no store. While it joins, it
asks the parent for dead ranks.

## Cost

None.

## Test

`test_a_group_can_be_split` and `test_a_split_raises_without_waiting_for_the_dead_rank` in tests/system/torch/test_joining.py. `init_device_mesh` itself
was not run that way, since it needs an accelerator.

## Tried and failed

At first a subgroup that had failed to join was closed on the way out of the call. That waits 2 s for the dead rank, so the error came 3.2 s
after the death. It is now closed in the background. `destroy_process_group` waits for that, or the endpoint would keep its port
(`torch/torch-failed-split-keeps-the-only-port`).
