# A slow name server kept a flow moving between endpoints

## Found by

`NameSearch`, a new search of outages between a sender and a name with several addresses.

## How it showed

A name listed a receiver and another live endpoint, and its lookups took over a second. The flow went from one to the other until its streams timed out.

## Cause

A new responder is asked only once a lookup has confirmed it, but the flow left each that had answered no stream within a second.

## Fix

That second begins when the responder can be asked.

## Test

`PeerIdentity.ASlowNameServerDoesNotKeep*` and `NameSearch.*`.

## Cost

None.
