# `_reconfigure` failed for a lower uuid

## Found by

The tester of suspected faults.

## How it showed

Under PyTorch 2.14, each rank was told that the other had left (`torch/torch-reconfigure-fails-for-a-lower-uuid`).

## Cause

The uuid served as the generation, and the generations of one name must grow.

## Fix

The uuid is part of the name.

The call still checks no quorum, and cannot. The program dictates the members, who may come from different groups or from none, so there is
no electorate. Two halves that go on apart may be just what it asked for. `elastic.shrink` is the call that votes.

## Cost

None.

## Test

`test_reconfiguring_replaces_a_dead_rank` in tests/system/torch/test_elastic.py, which needs PyTorch 2.14.

## Tried and failed

Nothing.
