# One dead path cut off a rank behind a firewall

## Found by

The tester of the core.

## How it showed

A rank's firewall admitted only what it had sent on. When the path between the two listening ports died, the group failed at
`silence`, though every other path worked (`groups/one-dead-path-fails-a-rank-behind-a-firewall`).

## Cause

Invitations went only from listening port to listening port, so no other pair was ever opened.

## Fix

After 300 ms the inviter asks, over a path that works, for one of the peer's source ports, and invites that too. The peer's
flow tries it at once.

## Cost

Two more kinds of handshake packet. An endpoint that waits for a peer to which it has no flow may open three source ports. Such a
rank still receives over only the pairs that it has invited.

## Test

`BehindAFirewall.*`.

## Tried and failed

Nothing.
