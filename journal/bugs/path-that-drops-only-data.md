# A small flow stayed on a path that dropped its data

## Found by

The tester of the runtime.

## How it showed

One path of 32 passed short packets and lost those over 500 bytes. A stream of 1 KB messages failed with `peer_silent`.

## Cause

A flow tried other ports only with 16 packets waiting, or in a silence. Its heartbeats were answered, and lost data did not
count against a port.

## Fix

`PathSet` sets a port aside after five round trips in which the peer answered but none of the port's data arrived. That
lasts 1 s, and doubles up to 32 s. The flow then probes other ports whatever its backlog.

## Cost

Such a flow opens more sockets.

## Test

`PortChoiceTest.SmallFlowLeavesAPathThatPassesOnlyProbes`, and its twin for urgent streams.

## Tried and failed

Nothing.
