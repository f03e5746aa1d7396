# The guide's recipe ended the job after a cut that had been mended

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

`shrink` rightly kept all ranks, and each of them raised (`torch/recipe-ends-the-job-after-a-mended-cut`).

## Cause

The recipe took an unchanged size for a mistake of the program's own.

## Fix

It asks `follows_a_loss`, which is also true if the group had failed by a silence.

## Cost

None.

## Test

`test_the_recipe_goes_on_with_all_ranks_after_a_pause_that_has_ended`.

## Tried and failed

Nothing.
