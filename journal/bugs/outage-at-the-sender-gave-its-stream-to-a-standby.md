# An outage at the sender gave its stream to a standby

## Found by

The tester of the core found the pause. `NameSearch` found the cut, and the visits that ran out.

## How it showed

A name listed a healthy receiver and a standby that waited for the stream. After the sender had been paused or cut off, its stream failed with `fenced` or `history_lost`
(`durable/pause-offers-a-lone-stream-to-the-standby`).

## Cause

The standby got a full Offer in three ways. The flow moved on while it still waited for the name, before its visit had begun. A cut ended while the search was at the standby's address, which then answered first.
Or a visit's time ran out during a slow lookup or a second outage.

## Fix

The flow moves on only from an endpoint that it could ask. A new responder waits 250 ms while the name still lists the last one. A visit ends only once the flow is back, or has tried to go back.

## Test

`NameSearch.NoStandbyGets*`, `PeerIdentity.AStandbyTakesOverIf*` and that script.

## Cost

A failover to a listed standby takes 250 ms longer. A standby still gets the Offer if the receiver alone is silent for 1.5 s, since that is what it is for.
