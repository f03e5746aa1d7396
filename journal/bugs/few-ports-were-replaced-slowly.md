# Few ports were replaced slowly after a long cut

## Found by

A new test of dead paths.

## How it showed

With `paths` of 2, and six dead paths in a row after a cut of 10 s, data stalled for seconds.

## Cause

A silent flow may replace 30 ports at once and then one a second, which spares firewalls. The cut itself used the 30 up.

## Fix

Between new numbers, it now goes round those that it has lately tried, up to 32 in all. They make no new entries in a firewall. That case takes about 0.3 s.

## Still open

A flow with two ports tries one new port for each probe, every 50 ms, so six dead ones exceed 250 ms (`Ports.OpenBug*`). Faster probes would double what every silent flow sends, and were not built.
The first port is the listening one and cannot be replaced, so only one is free, and it must stay open for its reply.

## Test

`Ports.FewAreReplacedAtEachProbeAfterALongCut`, and `SourcePorts.Revisit*` for real sockets.

## Cost

With up to 16 paths, a flow to a dead peer reopens a socket at each probe, and keeps its 32 entries in a firewall alive.

## Tried and failed

Taking new numbers faster, within the endpoint's budget of 1,024 pairs, was as quick. But it broke the 32 entries for each peer that firewalls are told to allow.
