# Replies kept an endpoint from reading its listening port

## Found by

The tester of the core.

## How it showed

A hub sent one small message a second to each of 3,000 peers. A stream that it received failed with `peer_silent`,
though its sender was alive (`network/replies-starve-the-listening-port`). Release 0.2 does the same.

## Cause

The listening socket was read only when at most one source port was readable, and the replies to the hub's own
heartbeats kept those busy.

## Fix

After 64 replies in a row, the listening socket has up to 64 reads.

## Cost

One read that may find nothing, for 64 replies in a row.

## Test

`SourcePorts.RepliesThatKeepComingDoNotStarveTheListeningPort`, which had no read of that port in 2,000 before.

## Tried and failed

Nothing.
