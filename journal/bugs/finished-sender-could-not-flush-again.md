# A finished sender could not repeat its flushes

## Found by

The tester of the core.

## How it showed

A sender that flushes each step was run again after its stream was delivered. Its receiver saw that it had finished, and exited. The first flush failed with
`peer_silent`, on every run (`durable/finished-sender-cannot-repeat-its-flushes`).

## Cause

The saved end counted only once the whole stream was queued again, which a sender that flushes never gets to.

## Fix

At the timeout, such a sender acknowledges what it has queued, if its history has that very place, and warns. From then on it does so for each
message at once, until a receiver answers. Where its history has no place, the timeout counts from its last message, and messages are let go
unacknowledged, so that they cannot fill its queue. It fails if a message stays unacknowledged for the timeout.

## Cost

It still waits one timeout, must have queued a message by then, and can repeat only the last 8,192 places. The fault search's rule that a
silent stream fails at its timeout now exempts such a sender.

## Test

`SavedEnd.Acknowledges*`, and `LongSavedEnd.*` for the places that the history lacks.

## Tried and failed

At first an unmatched message could take two timeouts to fail, which the fault search showed.

Then a long stream that was repeated slowly, with no flush, failed at the timeout before it had reached those places
(`durable/slow-rerun-of-a-finished-sender-fails`). Counting the timeout from the last message everywhere made other failures late, as the
fault search showed. Counting it so only before the history left out a gap that a seek had made. And in both, a sender with more to repeat than its queue's
limit was blocked until it failed.

A flush at a place that the history lacks still fails (`LongSavedEnd.OpenBug*`). No fix is safe, for the reason given for
[steps from before an upgrade](upgraded-sender-cannot-flush-old-steps.md). Keeping every place would let the state file grow without limit, and
a sender that sought past those messages never had their digests.
