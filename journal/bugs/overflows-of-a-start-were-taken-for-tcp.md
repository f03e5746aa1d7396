# The overflows of a crowd's start were taken for TCP's

This closes one more way into false claims. **Relaunches are still open.**

## Found by

The tester of sharing.

## How it showed

Jobs that overloaded one link claimed against each other from their first burst, and lost up to 24% of their packets for good.

## Cause

An overflow of a long queue counted as much as a failed drain. Flows that start together overflow any buffer, so one drain that was out of step then made a claim.

## Fix

Until a flow has drained three times, an overflow counts only as much as that of a short queue.

By itself, on 12 seeds, that took the family `overload` from 125 late bursts and 5.2% lost to 97 and 3.1%. `relaunch` went from 18% lost to 13%.
**On real sockets, the relaunch did not gain:** one run resent 28%, as before.

## Cost

A new flow can notice TCP a drain later. `tcp-on-two-trunks` had 77 late bursts for 68, on 50 seeds, and `fast-nics-beside-tcp` 18 for 28, on 14.

## Test

`Guarded.DoesNotTakeTheOverflowsOfACrowdsStartForOtherTraffic`. [The search](../searching-the-law.md) lists what else was tried.
