# A crowd's flood, and overflows on a long path, were taken for TCP

This closes two more ways into false claims. **Relaunches and overloaded chains are still open.**

## Found by

The tester of sharing, and the scorecard's `long-trip`.

## How it showed

Relaunched jobs lost 12% of their packets. Four jobs on a round trip of 6 ms lost 20%, with no TCP.

## Cause

A crowd's first drains fail while its start still floods the buffer, and two of those made a claim. On a long path, two overflows of blind openings made one with no failed drain at all.

## Fix

Both parts apply only to a flow whose claims have met no resistance in the last second. Beside TCP, the flows cause heavy loss themselves.

1. A slow flow that has lost over 7% of its last packets discounts signs of TCP, down to a fifth. That excludes one whose first windows are sized for a stated NIC rate.
2. An overflow's queue is measured against the level plus 0.4 of the round trip beyond 1 ms.

[The search](../false-claims.md) gives what each gains by itself.

## Cost

A job that starts beside TCP can notice it a few drains later. By itself, the first part gave 165 late bursts for 155 beside TCP, on 96 seeds. The second slows `fast-nics-beside-tcp` by 1% to 3%.

## Test

`Guarded.GivesACrowdThatFloodsItsBufferLongerToFallInStep` and `Guarded.DoesNotTakeAFewOverflowsOnALongPathForOtherTraffic`.
