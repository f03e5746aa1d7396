# A death does not reach a rank that waits in a subgroup without the dead one

## Found by

The tester of the clients.

## How it showed

Four ranks summed along the rows and columns of a grid, and rank 3 was killed. Ranks 1 and 2 raised, and took 10 s to exit. Rank 0 waited for them
until then, and its error named one of them (`torch/torch-death-does-not-cross-subgroups`).

## Cause

A failure belongs to one group, and rank 0's groups have no dead member.

## Fix

None. This is **still open**.

## Tried and failed

Dropped on paper: failing every group of a rank that has raised. A program may catch the error and go on in its healthy subgroups, as
`test_new_group_misses_no_loss_after_the_default_group_has_failed` does. Rank 0 cannot tell that rank 1 will not.
