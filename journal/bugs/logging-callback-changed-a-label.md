# One rank's logging callback changed a later label

## Found by

The tester of PyTorch.

## How it showed

A right program failed with "the ranks differ" (`torch/logging-callback-makes-the-ranks-differ`).

## Cause

For a collective outside the future's own group, the label counted all attachments of the function in the process.

## Fix

If the future's group includes the subgroup, the label names the future's collective. Other futures have no name that the ranks share, and
are still counted.

## Cost

None.

## Test

`test_one_ranks_earlier_callback_does_not_count_in_a_subgroup` in tests/system/torch/test_pairing.py.

## Tried and failed

On paper, counting only the attachments that start a collective. Two that ran in opposite orders would then both be the first.
