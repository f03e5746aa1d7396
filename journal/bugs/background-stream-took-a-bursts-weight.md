# A stream in the background took a burst's weight

## Found by

A tester of the control law.

## How it showed

After its receiver had paused for 2 s, a checkpoint's stream had a weight of 17 to 180 instead of 1, and a third of a neighbour's bursts were late.

## Cause

Its bytes had left the job's bursts, but its flow still got their progress. While the job computed, that was a short burst at its very end, which the stream's acks went on ageing.

## Fix

A flow whose data is all in the background has no burst, and does not age one. The law also sees that backlog, so it no longer takes the flow for idle.

## Test

`Bursts.LendNoWeight*` and `sharing/paused-checkpoint-starves-the-neighbours-for-good`.
