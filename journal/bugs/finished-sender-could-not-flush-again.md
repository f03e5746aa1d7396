# A finished sender could not repeat its flushes

## Found by

The tester of the core.

## How it showed

A sender that flushes each step was run again after its stream was delivered. Its receiver saw that it had finished, and exited. The first flush failed with
`peer_silent`, on every run (`core/finished-sender-cannot-repeat-its-flushes`).

## Cause

The saved end counted only once the whole stream was queued again, which a sender that flushes never gets to.

## Fix

At the timeout, such a sender acknowledges what it has queued, if its history has that very place, and warns. From then on it does so for each
message at once, until a receiver answers. It fails if a message stays unacknowledged for the timeout.

## Cost

It still waits one timeout, must have queued a message by then, and can repeat only the last 8,192 places. The fault search's rule that a
silent stream fails at its timeout now exempts such a sender.

## Test

`SavedEnd.Acknowledges*`.

## Tried and failed

At first an unmatched message could take two timeouts to fail, which the fault search showed.

Then a long stream that was repeated slowly, with no flush, failed at the timeout before it had reached those places
(`streams/slow-rerun-of-a-finished-sender-fails`). The timeout now counts from its last message there too (`LongSavedEnd.*`).
Counting it so within the history as well made other failures late, as the fault search showed. So a slow sender can still fail in a gap that a seek has left there.
