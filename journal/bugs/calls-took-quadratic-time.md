# Calls behind a late rank took quadratic time

## Found by

A stress test.

## How it showed

A call of PyTorch cost 80 µs at first, and 590 to 1,350 µs once 11,000 were unfinished (`torch/calls-behind-a-late-rank-take-quadratic-time`).

## Cause

Each call looked at all unfinished ones for memory that it shared with them. Each wait and each barrier looked at them too, posted receives included.
In the core, so did a withdrawal, a callback's return, and a receive from any source after a death.

## Fix

A group's `Backlog` finds shared memory by address, and keeps the calls that a wait or a barrier needs apart from the rest. The last thousand of 12,000 calls take 22 µs each.

## Cost

Calls on the columns of one matrix lie within the same addresses, so each is still compared with the others. The scheduler's pass covers up to 1,024 collectives.

## Test

tests/system/torch/test_backlog.py and `Backlogs.OfReceivesAreNotLookedAtForEachNewOne` count the calls that are looked at.

## Tried and failed

Looking only if some call has a staging tensor would leave sums of columns, coalesced calls and averages of integers quadratic, so it was not built.
