# One fast transfer raised a job's weight for minutes

## Found by

A tester of the control law.

## How it showed

After a job had sent a checkpoint within its rack, a tenth to a fifth of its neighbour's bursts were late.

## Cause

An endpoint had one best rate for all its flows, which halved only in 28 s of sending. The job's solo time was then far too short, so its long bursts had a short one's turn, and their floor at once.

## Fix

Each flow has a best rate too, and a burst's rate is no higher than its slowest flow allows. A best rate is also forgotten once nine bursts in a row have stayed below 0.7 of it, as on a link that has slowed.
[The options](../wearing-off.md#the-best-rate) have their numbers.

## Test

`BestRate.IsNotThatOfAFasterWay*`, `BestRate.FollowsALink*` and `sharing/one-fast-transfer-makes-a-job-starve-its-neighbour`.
