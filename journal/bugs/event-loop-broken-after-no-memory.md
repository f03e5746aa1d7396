# An event loop stayed broken after memory ran out

## Found by

The tester of the runtime.

## How it showed

A new stream to a live peer never connected, or never sent.

## Cause

The streams were failed, but their half-changed flows and sessions served the later ones.

## Fix

Inbound sessions are dropped, and later senders get new flows.

## Cost

One more handshake with each peer.

## Test

`FailedAllocation.LeavesAnEventLoopAbleToCarryNewStreams`.

## Tried and failed

Nothing.
