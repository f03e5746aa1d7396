# A failed sender said that all its messages had been handed over

## Found by

The fixer of the NCCL plugins, by reading.

## How it showed

`handed_over()` of a failed stream counted every queued message.

## Cause

It took the start of the queue for what had been handed over, and a failure empties the queue.

## Fix

A failed stream counts only what its receiver has reported.

## Cost

After a failure the count can be too low, by the messages whose report had not arrived.

## Test

`DetailsOfAPeer.FailedSenderCountsOnlyWhatWasHandedOver`.
