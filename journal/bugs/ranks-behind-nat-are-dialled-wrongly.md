# A rank behind NAT was dialled at the wrong port, and only once

## Found by

The testers of groups and of histories.

## How it showed

A rank behind NAT could not join if it started first, was listed at its router's address, or shared its private address with
a peer. A group failed or hung after a cut, or after the box or a firewall forgot its flows. A late rank with two addresses
was dialled at the wrong one.

## Cause

A hole was punched with a spare stream, whose session came from any of the rank's ports, although only the listening port
accepts sessions. The peer followed it once for each stream, only while that was opening, and only to another host.

## Fix

A receiver that is slow to open, or has stalled, sends Invitations from its listening port. The peer's flow, which all
streams to that rank share, greets that address as well once its own has gone unanswered, and moves if it is answered. A
stream is reopened only if another endpoint answers at the listed address.

## Cost

A new kind of handshake packet. A receive that names its source now opens the stream for its receipt at once.

## Test

`Firewalls.*` in tests/sim/groups/firewall_test.cpp.

## Tried and failed

Reopening each stream at the new address was dropped on paper. The old stream's abort can still reach the rank, if its listed
address answers after all.
