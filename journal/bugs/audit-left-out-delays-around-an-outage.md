# The audit left out delays around an outage

## Found by

The tester of the audit's changes, from leads by the tester of the operator's tools.

## How it showed

With 80 ms on each link and the acks cut, it called promise 2 broken. A burst of 0.6 ms that ended just as a cut began was "slow to recover".

## Cause

The deadline for a stall allowed no time for what is on its way. An excused burst was not given the buffer's delay that every bound has.

## Fix

That deadline grows by the route's round trip, and an excused burst gets two buffers.

## Cost

None on a route of the default 10 µs a link.

## Test

`lab/audit-blames-a-stall-for-a-routes-delay` and `lab/audit-calls-a-short-burst-slow-to-recover`, which failed before and run in `make test`.

## Tried and failed

Nothing.
