# `new_group` joined ranks that had listed different members

## Found by

The tester of the clients.

## How it showed

Each of four ranks called `new_group` only for its own pair. With a second's skew, rank 0 was summed with rank 3, and no call raised
(`torch/torch-new-group-joins-another-list-of-ranks`). It is with Gloo too. World sizes that differed were reported as a restart
(`torch/torch-differing-world-sizes-look-like-a-restart`).

## Cause

PyTorch names a group by counting the process's calls. The ranks met under that name by their places in the group, and never compared their lists.

## Fix

Each rank's card describes its list, and all raise unless the descriptions agree. A meeting of another size is named as that.

## Cost

None. If the first ranks of both lists come at once, the error still speaks of two processes that claim one rank.

## Test

`test_ranks_that_list_different_members_form_no_group` and `test_world_sizes_that_differ_are_named` in tests/system/torch/test_joining.py.
