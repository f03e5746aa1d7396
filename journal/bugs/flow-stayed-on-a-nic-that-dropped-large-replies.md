# A flow stayed on a NIC that dropped large replies

## Found by

The fixer of [its twin](flow-stayed-on-a-nic-that-dropped-large-packets.md), in the simulator.

## How it showed

A receiver's NIC dropped what it sent of over 400 bytes. Of 60 idle streams, most stalled for good beside a healthy NIC.

## Cause

Their joint Status frames were lost, while Acks and echoes kept the rail working. Nothing acknowledges a reply.

## Fix

When the numbers of replies show a gap, the initiator sends each rail in use a large probe and a small one. The echo of a large probe is padded too. A rail is failing once only the small echo has come three times in a row.

## Cost

While replies are being lost, two probes on each rail every 100 ms. Flows between single NICs send none.

## Test

`TwoHosts.LeaveANicThatDropsOnlyLargeReplies`.

## Tried and failed

A limit of about 70 bytes still fools a flow with bulk data, since it passes Acks and neither echo.
