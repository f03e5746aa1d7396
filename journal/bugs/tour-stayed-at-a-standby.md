# A tour stayed at an idle standby

## Found by

The tester of the core.

## How it showed

A sender that had asked its name's other addresses offered its stream to an idle standby, and failed with `fenced` or `history_lost` although its receiver
ran. It took a round trip of 0.6 s (`durable/long-round-trip-leaves-a-tour-at-the-standby`), or a cut of 0.7 s just then (`durable/short-cut-leaves-a-tour-at-the-standby`).

## Cause

The return to the receiver had the 0.5 s of any visit. In every other silence a receiver has 1.25 s.

## Fix

The return has those 1.25 s. That alone made a failover during a visit 0.75 s slower, and failed `PeerIdentity.AStandbyTakesOverIfTheReceiverDiesDuringAVisit`.
So a visit whose session is being answered now ends after 0.5 s, and not after 1 s. One that is silent keeps its second.

## Test

`Tour.ReturnsToAReceiverThatIsBrieflySilent`, and the two scripts.

## Cost

In simulation, a standby takes over 0.25 s later if the receiver dies during a visit. Each idle standby holds data up for 0.5 s less.
