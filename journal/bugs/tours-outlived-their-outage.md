# Tours outlived their outage

## Found by

The tester of the changes to streams.

## How it showed

- A pair that was frozen again during its tour, and only then replaced, delivered a stale message (`durable/second-outage-in-a-tour-lets-a-replaced-pair-deliver`).
- After a failover had broken a tour off, no new stream attached once the name listed the old host again (`durable/unfinished-tour-blocks-new-streams`). This came with [the tour](woken-pair-skipped-its-successor.md).
- While the name server hung, each standby cost 8 s, and two failed a healthy stream (`durable/tour-without-a-name-server-outlasts-the-timeout`).

## Cause

A doubt was settled once, whatever followed. A tour whose home had left the name was only suspended. Each new session waited for the name again.

## Fix

A doubt and its tour begin anew after a further 3 s of freezes and silence. A tour ends when its home leaves the name.
An inquiry needs no confirmed name, and a responder that the name has confirmed at an address stays confirmed there.

## Test

`NameSearch.AReplacedPair*`, `PeerIdentity.ATourThatAFailover*`, `CutOfTheNameServer.CostsOneWait*` and those scripts.

## Cost

None.
