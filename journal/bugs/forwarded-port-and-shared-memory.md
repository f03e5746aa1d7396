# Shared memory bypassed a forwarded port

## Found by

The tester of the runtime.

## How it showed

A host forwarded one of its ports to another host's worker. A worker on its wildcard address took and acknowledged the
bytes.

## Cause

The sender guessed from the host's addresses where a datagram would arrive, and sent none.

## Fix

It sends a Hello while it makes the link, and uses the link only if both lead to the same identity. If no Hello is answered
for 100 ms, an endpoint that is bound to the very address is taken for the peer.

## Cost

One round trip on loopback. A peer on a wildcard address needs UDP within its host.

## Test

`LocalStreams.FollowAForwardedPortPastAnEndpointThatListensThere`.

## Tried and failed

Demanding an answer from every peer broke `LocalJobs.NameADeadRankWhereNoUdpGetsThrough`.
