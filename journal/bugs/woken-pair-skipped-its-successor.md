# A woken pair skipped its successor

## Found by

The tester of the core.

## How it showed

A name listed a replaced receiver, its running successor and an idle standby. The old pair woke, never asked the successor, and delivered a stale message
(`durable/woken-pair-skips-its-successor-for-an-idle-standby`).

## Cause

A visit went round the name's addresses from wherever the search stood, and ended when it came home. A stream whose first doubt arose at another endpoint made no visit at all.

Each stream that doubted also began the visit anew, so 10,000 resting streams failed after a cut of 5 s (`durable/many-streams-repeat-the-visits-after-a-cut`).

## Fix

The visits are now one tour with a list of the addresses that it has yet to ask. An address leaves the list only after it has had its time while the flow's session worked, and the old receiver gets no Offer before the list is empty.
This replaces the two time limits of the visits.

## Test

`NameSearch.AReplacedPairDeliversNothing*` and that script.

## Cost

None beyond that of [the visits](replaced-pair-served-each-other.md#cost).
