# Whoever could write to PyTorch's store could pose as a rank, unnoticed

What this page left open was closed by [the user's key](../users-key.md).

## Found by

A reading of the security manual.

## How it showed

The last claim of a rank won, and the job went on with it. Rank 0 also wrapped the job's key for any claimant in a
subgroup.

## Cause

A claim was a plain write, and only the loser heard of the conflict.

## Fix

Claims are counted atomically, and a process whose claim is displaced fails every rank that is joining. One that has
died cannot, so its successor joins. Ranks 0 and 1 look for later claims while the default group lives, and abort it. A
process that returns to its own meeting, or succeeds a lost rank, is no second claimant. The job's key is not sent again
in subgroups.

What is left cannot be fixed without a secret from outside. Without a key file, all that a rank knows is the store's
address, its number and the job's size, and a stranger who can use the store knows those too. The stranger can therefore
run the very program that the rank would. If the rank itself never comes, or the stranger erases its claim, the others
see exactly what they would see in a healthy job. Any rule that refuses the stranger thus refuses every job without a
key file.

## Cost

A few more requests to the store for each group, and one a second from each of two ranks. A process that is left over
from an earlier start now fails the new one.

## Test

tests/system/torch/test_joining.py, and `test_a_second_process_that_claims_a_rank_fails_the_join`.
`test_a_stranger_cannot_take_the_place_of_a_rank_that_never_comes` shows what is left, and is expected to fail.

## Tried and failed

Letting the second claimant raise the alarm failed a job whose rank was restarted while the others still waited.
