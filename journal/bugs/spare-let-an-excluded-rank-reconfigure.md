# A spare let a rank that had been voted out go on

## Found by

The tester of the clients.

## How it showed

Two groups ran side by side (`torch/spare-lets-an-excluded-rank-reconfigure`).

## Cause

A rank without a quorum may enter a list beside one that has come further. That compared counts of lists, and a spare had counted its own.

## Fix

Each list also names its history, which is that of most of its ranks. Only a rank that has come further in the same history counts.

## Cost

The ranks gather 24 bytes each, in place of one maximum. If a job joins a larger pool of spares, its earlier exiles must start afresh.

## Test

`test_a_spares_own_history_gives_an_excluded_rank_no_quorum`, which needs PyTorch 2.14.

## Tried and failed

Nothing.
