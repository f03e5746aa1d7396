# A second traffic class found no port

## Found by

The tester of the NCCL plugins.

## How it showed

With a range of one port, a communicator with its own `trafficClass` failed in `listen` with "Address already in use" (`nccl/second-traffic-class-finds-no-port`).

## Cause

A DSCP belonged to an endpoint, so the plugin opened one for each class. The range was shared out for one endpoint in each rank.

## Fix

A DSCP belongs to a flow. A process has one endpoint, with a flow to each peer for each class in use.

## Cost

Handshakes and the failure detector's probes carry `TAKETURNS_DSCP`, and not a communicator's class. All classes now count toward one burst.

## Test

`Settings.TrafficClassesShareOnePort`.

## Tried and failed

Letting a class without a port share another endpoint was not built, since its packets would have had the wrong mark.
