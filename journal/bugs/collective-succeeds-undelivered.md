# A collective succeeded with its data undelivered

## Found by

The tester of groups.

## How it showed

A `gather` or `broadcast` of 100 MB returned success with 24% delivered, after its receiver was killed, frozen or cut off.

## Cause

A closed link counted as delivered. That was meant to excuse the last acknowledgement of a rank that had finished and exited,
but a sender cannot tell that rank from one that was killed.

## Fix

Every collective ends with a dissemination barrier, which a rank enters once it holds its result. Only the acknowledgements
of that barrier's tokens are excused. The barrier also carries any stated element type to every rank.

## Cost

Each collective takes log2(n) more one-way trips, and a large one a further trip for its last acknowledgement. A barrier
costs what it did. Every collective now waits for all ranks to call it.

## Test

`Success.*` in tests/sim/groups/delivery_test.cpp.

## Tried and failed

A confirmation on each link was dropped on paper. It costs one trip, but the root of a chain would still succeed while its
last rank lacks the data.
