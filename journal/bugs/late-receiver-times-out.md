# A late receiver timed out on a waiting sender

## Found by

The tester of the transport.

## How it showed

A receiver with the least timeout, 0.5 s, started 3 s after its sender. About one in twenty failed with `peer_silent`.

## Cause

Hellos backed off to 500 ms, and their jitter took that to 625 ms.

## Fix

They back off to 300 ms, or 375 ms with jitter. At that pace the listening port and the others take turns, so no more
packets are sent than before.

## Cost

None.

## Test

`PortChoiceTest.ALateReceiverIsGreetedWithinItsLeastTimeout`.

## Tried and failed

Sending from the listening port and another one each time made 67 packets in 10 s, where the test of an absent host allows
40.
