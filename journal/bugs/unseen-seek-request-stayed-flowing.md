# A request to seek that nobody had seen left the stream flowing

## Found by

A tester of streams, as a lead.

## How it showed

A seekable sender queued a message and then waited for something else. Its receiver came back with an empty disk, so the message was
dropped for a seek. Both ends showed as `flowing`, with no wait, for good (`durable/unseen-seek-request-stays-flowing`).

## Cause

A pending request counted as no wait at all.

## Fix

It is a wait for the application, in `waiting` and in the peer's `peer_waiting`. If the receiver lacks messages that were queued, both ends
are also stalled, until a call has reported the request. From then on the application is merely slow, as one that checks a large source is.

## Cost

The cause of this stall shares its text with that of a sender which has yet to catch up, since a new kind would change the wire.

## Test

`SeekRequest.*`, of which the first failed before.

## Tried and failed

Stalling at every request was dropped. It would show a stall for an idle sender whose receiver is ahead, and whenever `send` checks its file.
