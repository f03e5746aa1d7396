# Tours outlived their outage

## Found by

The tester of the changes to streams.

## How it showed

- A pair that was frozen again during its tour, and only then replaced, delivered a stale message.
- After a failover had broken a tour off, no new stream attached once the name listed the old host again (`durable/unfinished-tour-blocks-new-streams`). This came with [the tour](woken-pair-skipped-its-successor.md).
- While the name server hung, each standby cost 8 s, and two failed a healthy stream (`durable/tour-without-a-name-server-outlasts-the-timeout`).
- A standby that only shook hands kept a tour going for ever (`durable/standby-that-only-shakes-hands-keeps-a-tour-going`), and inquiries kept an abandoned receiver from its timeout. Both came with the tour's fixes.
- In a one-way cut, a lookup that failed at once settled the doubt, and a replaced pair delivered after the repair (`durable/one-way-cut-spends-the-doubt-before-the-name-can-be-asked`).
- Over round trips of 0.27 s, the address at which a silent search stood got only the rest of its time, and a replaced pair delivered.

Two finds stay open. A freeze is forgiven only once the stream has attached, so a receiver's crash during the tour fences the sender. And a flow has one session, so its ephemeral streams hear nothing during a tour.

## Cause

A doubt was settled once, whatever followed. A tour whose home had left the name was only suspended. Each new session waited for the name again.

## Fix

A doubt and its tour begin anew after a further 3 s of freezes and silence. A tour ends when its home leaves the name.
An inquiry needs no confirmed name, and a responder that the name has confirmed at an address stays confirmed there.
A standby whose session falls silent has had its visit, and inquiries restart a timeout only once in one silence. A doubt that arises during a silence counts from its end, and so does the time of a visit.

## Test

`NameSearch.AReplacedPair*`, `PeerIdentity.ATour*`, `Tour.*`, `PeerIdentity.Inquiries*`, `PeerIdentity.ALookupDuring*`, `CutOfTheNameServer.CostsOneWait*` and those scripts.

## Cost

None.

Tours have since [been deleted](../fencing.md), with the scripts that only they could fail.
