# The audit found a link over its rate after a slow barrier

## Found by

Audits of 160 generated runs (seed 5070).

## How it showed

A simulated run got "carries more than it can", which breaks promise 3.

## Cause

One worker's release from the barrier came 19 ms after the others'. The check took the last worker's start for the earliest time at which any data can have left.

## Fix

It counts from the first hand-over, which another check keeps from being too early.

## Cost

None.

## Test

`RecordFaults.CountsALinksTimeFromTheFirstHandOver`, which failed before.

## Tried and failed

Nothing.
