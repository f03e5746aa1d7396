# An idle standby failed an ephemeral stream

## Found by

The tester of the changes to streams.

## How it showed

A name listed a receiver and a standby. After the receiver had been paused for 2 s, its ephemeral stream failed with `peer_restarted`, far within its timeout
(`durable/idle-standby-fails-an-ephemeral-stream-after-a-pause`).

## Cause

The flow tried the name's next address, and the stream took any other responder for its receiver's restart.

## Fix

Another responder shows a restart only if it answers at the receiver's own address, or if the name no longer lists that. Otherwise the stream makes no Offer, and the flow goes back.

Beside it, a standby that was asked for a successor ignored its `peer_attempt`. It now fences an earlier attempt.
The tester of the core showed that a replaced pair delivered because of this.

## Test

`EphemeralBesideAStandby.*`, `PeerIdentity.AStandbyThatWasToldOfALaterAttempt*` and that script.

## Cost

If the receiver is dead and the name still lists it beside a standby, an ephemeral stream fails at its timeout, and no longer after 1.3 s.
