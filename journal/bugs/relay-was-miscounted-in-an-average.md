# A large `reduce` gave a wrong average

## Found by

The tester of collectives.

## How it showed

On three hosts with two ranks each, the average of six ones was 0.9167 from 8.2 MB on, with no error.

## Cause

In a tree with relays, a host's second rank collects the hosts below it. The host's first rank counted only its own host's
ranks in that child, and an average weighs each partial result by that count. The tests' random sizes ended at 8 MB, so none reached the plan.

## Fix

The first rank adds the hosts below to its relay's count.

## Cost

None.

## Test

`EveryThreshold.HasPlansThatSuitEveryReduction` finds by bisection each size at which a plan changes, and runs both sides on symbols. It checks
the counts and positions of every combination, and that every kind of plan was reached. Without the fix it fails at 8,192,000 bytes.
It found no other fault. `groups/large-reduce-gives-a-wrong-average` has real processes.

## Tried and failed

Nothing.
