# Offers swamped a receiver that was starting again

## Found by

The tester of the core.

## How it showed

Two workers on one core had 60,000 idle durable streams. After the receiver's restart, all failed with `peer_silent`
(`endpoints/many-durable-streams-fail-at-a-restart`).

## Cause

Each stream repeated its Offer five times a second, and refusing those left the receiver no time to open its streams.

## Fix

Streams with nothing to send take turns, in a round of 50 µs for each of the endpoint's senders, and at most an eighth
of the timeout. All then flowed 19 s after the restart, against 18 s if the sender restarts too. The script still failed
once when it had to share that core with a load of 55.

## Cost

With 60,000 senders, an idle one finds a receiver that opens late after up to 3 s. One that has a message tries as often
as before.

## Test

`Resting.StreamsOfferThemselvesSparinglyToAReceiverThatHasYetToOpenThem`, which failed before.

## Tried and failed

Nothing.
