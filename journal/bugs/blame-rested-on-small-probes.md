# A host whose data did not leave cost a healthy rank

## Found by

The tests of the fix to blame, and the independent check for the cut between two hosts.

## How it showed

A host's large packets were dropped on their way out, while its probes passed. `shrink` first dropped the healthy rank that it accused (`membership/host-whose-data-does-not-leave-costs-a-healthy-rank`). It also dropped a rank whose data passed again.
If two hosts were cut from each other and gave up at once, it dropped ranks of both.

## Cause

Probes were small, so a complaint about data was believed untested. And one pair does not say which end is at fault, or which other ranks of those hosts share the fault.

## Fix

A rank tries data with those that it complains of, on a real stream (`CutProbes`). If any probe fails, the leader waits until every rank of the two hosts has tried the other host and its own neighbours (`Blame`).
A fault that comes and goes can pass any probe, so data that is blocked in a second generation counts without one.

At first the ranks with the fewest cuts were kept. The tester of this fix found that a blocked host with many ranks then outlasted all the healthy ones
(`membership/blocked-host-outlasts-the-healthy-ones`), so cuts are now counted between hosts first (`Cuts.CostAHostThatFails*`).

Padding the monitor's notes was rejected. They are smaller than the least packet of data, and would stop the votes behind them.

## Cost

A change after a partial cut takes a second more, or up to 8 s more if only data is blocked.

## Test

`Shrink.ARankWhoseOwnDataDoesNotLeaveCostsNoOther`, `Shrink.KeepsEveryRankIfDataPassesAgain*` and `Shrink.OfTwoHostsThatCannotReachEachOther*`.
