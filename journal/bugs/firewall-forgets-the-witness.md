# A firewall forgot the witness's connection

## Found by

The testers of the core and of the clients. No release had it.

## How it showed

Behind a stateful firewall, a kill took `silence` to show once the job had run for longer than the firewall keeps idle flows.

## Cause

The connection carried nothing, so the firewall forgot it and dropped its end.

## Fix

It has keepalive probes. These can draw a reset from a firewall, so only an orderly close counts as an end. A connection that fails
in another way is dialled again.

## Cost

Two empty segments a second on each connection.

## Test

tests/reproducers/groups/idle-witness-is-forgotten-by-a-firewall.sh, and `Witness.MakesRoomWithoutSeemingToEnd` in
tests/unit/runtime/witness_test.cpp for the reset.

## Tried and failed

Nothing.
