# A joining rank missed a restart of rank 0

## Found by

The tester of clients, in one of eight kills under `torchrun --max-restarts`: `torch/torch-restart-of-rank-0-leaves-a-joining-rank-waiting`.

## How it showed

Rank 0's node restarted just after all ranks had met. The other nodes' ranks neither raised nor joined the new ranks, for the whole timeout.

## Cause

Only rank 0 tells the others that a meeting has failed, and after the first round they no longer looked for a new one.

## Fix

A rank that waits in the second round raises if another meeting has replaced its own.

## Cost

Two more requests to the store in each look of the second round.

## Test

`test_a_rank_that_has_met_raises_when_rank_0_begins_again`, which failed before.

## Tried and failed

Nothing.
