# A change ignored what subgroups had seen

## Found by

A tester of the recipe.

## How it showed

A cut between the two ranks of a subgroup survived every change, so the job never made another step. After a pause that failed only a subgroup, the recipe ended the job.

## Cause

Only the default group voted, and it exchanged nothing between those ranks.

## Fix

A rank gives the change the ranks that its subgroups have found silent, and tries them with data before it votes. The decision says whether any rank gave one, so ranks outside that subgroup know too. That adds two flags to the votes.

## Test

`test_every_rank_learns_that_a_subgroup_has_missed_one`, `torch/shrink-keeps-both-ends-of-a-subgroups-cut` and `torch/recipe-ends-the-job-after-a-pause-in-a-subgroup`.
