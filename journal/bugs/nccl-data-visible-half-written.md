# The GPU could read LL data half written

## Found by

The tester of connectors, from a known limit.

## How it showed

Under 5% loss, a flag showed before the data ahead of it in 134 of 200 slices, for a caller that registered its LL
buffer last (`nccl/nccl-ll-data-is-visible-half-written`).

## Cause

The plugin received in place unless a receive had version 11's hint, or its region was not the last one registered.
NCCL's interface promises no order of registration. Version 8 has no hint, and `NCCL_NET_OPTIONAL_RECV_COMPLETION=0`
turns it off in version 11.

## Fix

Every receive gathers in the plugin's memory, and `test` copies it out in ascending words once it is whole and verified.
The guess and the use of the hint are gone.

## Cost

One more copy of bulk data on the proxy's thread, and as much memory again as the receives in flight.

At first a slice that came before its receive was copied twice, once byte by byte. Most slices do, since a receive is done a round
trip after its send. That was a slip, and such a slice is now copied out from where it arrived.

## Test

`Table.AGpuThatPollsForFlagsNeverSeesOneBeforeItsData`, with both orders of registration, and with and without the hint.

## Tried and failed

Nothing. Receiving in place once the hint has been seen elsewhere would be right for NCCL 2.28 to 2.30, by their source.
The interface does not promise it, so it would be another guess.
