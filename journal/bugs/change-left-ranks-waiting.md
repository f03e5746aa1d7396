# A change left healthy ranks waiting, and then excluded them

## Found by

The tester of PyTorch.

## How it showed

A rank waited in a receive, a busy subgroup, a Gloo subgroup or `new_group` for one that had called `shrink` (the three scripts `torch/shrink-leaves-*`, and
`torch/shrink-skips-a-busy-subgroup-and-expels-its-rank`). Under `TORCH_DISTRIBUTED_DEBUG=DETAIL`, any collective did.

## Cause

Only the changing group's collectives looked at whether a rank had asked.

## Fix

Each rank [announces its last call](../last-calls.md), in every group that ends with the change.

## Cost

A rank's other threads can no longer send or receive while it waits for a change. A change with posted messages takes a round trip more.

## Test

`LastCall.*` in tests/sim/groups, and the columns for a change in tests/system/torch/test_waits.py. Before the fix, 15 of their 17 waits hung, and all 17 under the debugging wrapper.

## Tried and failed

Nothing.
