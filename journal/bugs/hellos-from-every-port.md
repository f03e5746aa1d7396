# Late peers were greeted from every port

## Found by

The tester of the runtime.

## How it showed

In 8 s of waiting for 256 peers, an endpoint used 27 source ports for each, where 4 are promised.

## Cause

Hellos, and probes in a silence, went round all the endpoint's ports.

## Fix

Both keep to the flow's share. A silent port is still replaced, at most once a second.

## Cost

With hundreds of peers, a flow whose first four paths are all dead takes seconds to find another.

## Test

`PortChoiceTest.HellosToAbsentPeersKeepToTheShareOfPorts`.

## Tried and failed

Nothing.
