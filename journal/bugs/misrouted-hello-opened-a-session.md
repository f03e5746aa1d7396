# An endpoint opened a session with itself by a misrouted Hello

## Found by

The fault search, at seed 17595.

## How it showed

An ephemeral stream failed with `peer_restarted`, although its receiver had not restarted.

## Cause

Replayed Hellos reached their own sender, from another port, so they did not look like an echo. The endpoint welcomed them, and its
flow took that for a new receiver.

## Fix

A flow ignores an answer that has its own endpoint's identity and comes straight from its own listening address, unless it dialled
that, or the wildcard address. An answer through a forwarded port comes back from that port.

## Cost

None. A network that takes a whole handshake to a third endpoint with the key has, for the protocol, moved the address.

## Test

`PeerIdentity.AHelloThatIsMisrouted*`.

## Tried and failed

Dropping every own Hello that replaces a session was dropped, since a shared address may fail over to the sender's own endpoint.
