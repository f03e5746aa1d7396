# A death on the same host showed only through the witness

## Found by

The test suite, after the witness replaced ICMP as the proof of a death.

## How it showed

A rank that was killed before its witness had connected, or on a host that drops TCP, was named after 60 s instead of 2 s.

## Cause

No refusal counted as proof any more, although on one host the kernel can be asked directly.

## Fix

A silent neighbour at one of this host's addresses is dead if it has refused a packet and its UDP port can be bound.
That also covers a rank that is adopted across a gap, because it went together with all those that watched it. On another
host, such a rank still shows only after `silence`.

## Cost

The port is held for some microseconds, once. A rank that restarts in that moment finds it in use.

## Test

`LocalJobs.NameARankThatIsKilledAtAnyMoment` and `LocalJobs.NameADeadRankWhereNoUdpGetsThrough`, and
`LocalSetup.ARankThatDiesWithAllItsNeighboursIsNamed`.

## Tried and failed

Nothing.
