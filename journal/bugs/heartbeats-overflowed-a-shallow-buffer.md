# The heartbeats of many idle streams overflowed a shallow buffer

## Found by

The tester of the core.

## How it showed

Of 2,000 idle streams on a link of 20 Mbit/s with a buffer of 5 ms, 18 to 89 failed with `peer_silent` (`streams/heartbeat-bursts-fail-idle-streams`).

## Cause

All of a flow's heartbeats left at one moment, to share packets. The buffer dropped the same end of each burst.

## Fix

Each 64 streams have a moment of their own, spread evenly over the interval.

## Cost

One more wake-up in each interval for every 64 streams to a peer, until they rest.

## Test

`VisibleFailure.HeartbeatsOfManyStreamsFitAShallowBuffer`, which failed before.

## Tried and failed

Nothing.
