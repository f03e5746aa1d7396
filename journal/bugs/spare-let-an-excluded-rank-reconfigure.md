# A spare let a rank that had been voted out go on

## Found by

The tester of the clients.

## How it showed

Two groups ran side by side. That is [now the coordinator's choice](../who-goes-on.md), so the script has gone with the vote.

## Cause

A rank without a quorum may enter a list beside one that has come further. That compared counts of lists, and a spare had counted its own.

## Fix

Each list also names its history, which is that of most of its ranks. Only a rank that has been in the same history, and has come further, counts.

## Cost

The ranks gather 88 bytes each, in place of one maximum. A rank remembers only its last eight histories.

## Test

`test_a_spares_own_history_gives_an_excluded_rank_no_quorum` and `test_a_rank_may_come_back_after_the_others_have_joined_spares`, which need PyTorch 2.14.

## Tried and failed

Remembering only the present history refused a rank whose job had joined a pool of spares (`torch/returning-rank-is-refused-after-a-merge`).
