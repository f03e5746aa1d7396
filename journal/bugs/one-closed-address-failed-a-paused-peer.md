# One closed address failed NCCL's connection to a paused peer

## Found by

The tester of the changes to groups, as a lead.

## How it showed

A peer was paused for 3 s as it was first dialled, and its first address refused UDP and TCP. `connect` failed with "its ports are closed", although its other address was open.

## Cause

Only the first address was looked at. A firewall on that NIC gives the same answers, and so does the dialling host itself if both have that address, as with docker0's.

## Fix

Every address in the handle must have refused UDP.

## Test

`Connecting.OutlastsAPauseOfAPeerOneOfWhoseAddressesSeemsClosed`, which also kills such a peer.

## Cost

If a peer dies before it is dialled, and one of its addresses cannot be reached, that shows only after `silence`.
