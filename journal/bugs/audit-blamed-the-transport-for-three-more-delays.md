# The audit blamed the transport for three more delays

## Found by

The tester of the operator's tools: `lab/audit-blames-a-stall-for-a-degraded-links-delay`, `lab/audit-blames-taketurns-for-a-tcp-neighbour` and `lab/restart-within-a-cut-breaks-the-bound`.

## How it showed

Promise 2 or 3 was `BROKEN` in runs that had kept it.

## Cause

The deadline for a stall left out an event's delay, and was applied to jobs on TCP. After a worker had started within a cut, the lab's own barrier reopened its streams up to 0.3 s after the data had moved. That late hand-over counted against the next burst, which took its solo time.

## Fix

The deadline includes the delay, and TCP is exempt. The hand-over after such a start may be 0.5 s late. The burst itself is still judged.

## Cost

A transport that held back that one hand-over for under 0.5 s would pass.

## Test

`Outages.*` in tests/unit/audit, and the scripts.
