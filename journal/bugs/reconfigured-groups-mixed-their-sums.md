# Two reconfigured groups mixed their sums

## Found by

A tester of the PyTorch backend.

## How it showed

Each of two replicas made two groups with `process_group`, and reconfigured both with one number. The second failed, or, in another order, 1 + 1 was 101.

## Cause

A handle was the endpoint's address and a number of the process. The groups share their endpoint, so their lists, and so their names, were equal.

## Fix

Each backend draws a number of 64 bits. The endpoint stays shared, since one for each group would use up a range of ports that suffices today. So two such groups of one process cannot be ranks of one list, which now fails with that cause.

## Test

`test_each_has_a_handle_of_its_own`, `torch/two-reconfigured-groups-mix-their-sums` and `torch/second-group-cannot-be-reconfigured`.
