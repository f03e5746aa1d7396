# An endpoint took its own packets for a peer's

## Found by

The tester of the runtime.

## How it showed

A UDP echo service stood at a neighbour's address. A worker received its own message, and saw it acknowledged.

## Cause

An endpoint answered Hellos that its own flows had made.

## Fix

It drops a Hello that has its own flow's nonce and comes from the port that it was sent to, unless the address is its own.
An endpoint still reaches itself through a forwarded port, since those Hellos come from other ports.

## Cost

None.

## Test

`PeerIdentity.AnEchoIsNoPeer`.

## Tried and failed

Nothing.
