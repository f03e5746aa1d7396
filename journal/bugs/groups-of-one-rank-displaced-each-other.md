# Groups of one rank displaced each other

## Found by

A tester who ran PyTorch's own suite with four ranks.

## How it showed

Each rank called `new_group([rank])`, and four calls in five raised "rank 3 has restarted".

## Cause

PyTorch gives those groups one name, so their meetings shared a prefix in the store.

## Fix

A meeting of one rank uses a private store in memory, and has no guard.

## Test

`test_groups_of_one_rank_may_share_a_name_and_a_store` and `torch/groups-of-one-rank-displace-each-other`.
