# A sender served another worker at its receiver's address

## Found by

The tester of streams.

## How it showed

Two workers swapped addresses, and one acknowledged the other's shard
(`durable/another-worker-acknowledges-at-a-reused-address`).

## Cause

A stream remembered nothing of its peer.

## Fix

The Offer names the identity that the sender expects, and the name that it dialled. A receiver with another identity
that is known by another name refuses it. A receiver that has never attached cannot tell, and is served like one that
lost its disk, so that case rests on looking the name up again.

## Cost

None.

## Test

`Succession.AnotherStreamsReceiverAtAReusedAddressIsRefused`.

## Tried and failed

Nothing.
