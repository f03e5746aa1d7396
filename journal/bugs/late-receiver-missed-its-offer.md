# A late receiver timed out between two Offers

## Found by

The tester of the changes to streams.

## How it showed

An endpoint had 30,000 idle senders. Receivers that opened late with a timeout of 1 s failed with `peer_silent`
(`streams/late-receiver-times-out-between-idle-offers`).

## Cause

Since [Offers take turns](offers-swamped-a-restarted-receiver.md), each came only every 1.5 s. The round was limited by the
sender's timeout, and not by the receiver's.

## Fix

An Offer states its round. A receiver with fewer than four rounds left asks for its Offer by name, at least four times in each
timeout, on the sessions that have stated one. In a flow of few streams, one takes turns only once an Offer of its own has been refused.

## Cost

A new frame, and a new field of the Offer. Earlier builds skip both.

## Test

`Resting.StreamsAreFoundByLateReceivers*`.

## Tried and failed

Nothing.
