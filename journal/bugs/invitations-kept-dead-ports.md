# Invitations kept dead ports from being replaced

## Found by

The tester who checked a record of requests.

## How it showed

All four ports of a rank hashed to dead paths. A plain stream replaced one and connected, but a group failed after `silence`.

## Cause

The waiting rank invited it every 200 ms. Each Invitation restarted the wait of 500 ms for a fresh port, and tied all Hellos to a port that the flow already had. Only those ports were offered.

## Fix

An Invitation no longer restarts that wait, and a preferred port takes only every second Hello. One offer in each round is of a new port, so this works behind a stateful firewall too.
The port that is renewed is one that serves no other flow, if there is any.

## Cost

None.

## Test

`InvitedSenderWithFewPorts.ReplacesThemIfAllAreDead`, and `network/invitations-keep-dead-ports-from-being-replaced`.

## Tried and failed

Nothing.
