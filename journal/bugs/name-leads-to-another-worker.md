# Another worker answered at a name's old address

## Found by

The testers of the core and of recorded histories.

## How it showed

Two workers swapped addresses at a restart, and their names followed. The wrong one acknowledged the other's stream. If it
had no stream of that name, the sender failed with `peer_silent`, also after reopening.

## Cause

A name was resolved again only after a second of silence, and any reply ended the search.

## Fix

Endpoints have random identities. A stream makes no Offer until a lookup has confirmed the session's address, and that
lookup must have begun after a new responder first answered. An unanswered stream has the name resolved each second. A name
that no longer exists confirms nothing.
While no stream has an Answer, the name's other addresses are tried, and the flow moves if another endpoint is there.

## Cost

A stream that is opened by name waits for one lookup, and so does one that resumes after a restart. If the name server is
down, that takes a quarter of the timeout, at most 8 s, after which the old address is trusted,
except [toward a new receiver](stale-name-led-to-a-new-receiver.md).

## Test

`PeerIdentity.ANewSessionWaitsForTheNameEvenIfItsServerIsSlow` and the five tests after it.

## Tried and failed

Nothing.
