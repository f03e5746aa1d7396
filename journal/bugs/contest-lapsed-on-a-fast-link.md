# A contest with TCP lapsed at each burst on a fast link

## Found by

The scorecard's gate, in the row `true-tcp`.

## How it showed

At 25 Gbit/s, a lone job beside CUBIC had up to 40% of its bursts late. They took 100 to 140 ms, for 20 alone.

## Cause

A flow that opens on an empty queue after heavy loss assumes that a contest among Taketurns flows has ended. But one claim and TCP lose as much on a fast link, and TCP at its NIC's rate leaves no queue between bursts.
The flow then needed up to 130 ms to prove TCP again.

## Fix

On a fast link that assumption takes 12% of lasting loss, in place of 4%.

## Cost

A false contest among Taketurns flows lasts longer there. `true-1ms` loses 1.7% of its packets, for 0.7%. [The options](../wearing-off.md#the-gate) have their numbers.

## Test

`ContestOfAFlow.GoesOnCompetingOnAFastLink*`.
