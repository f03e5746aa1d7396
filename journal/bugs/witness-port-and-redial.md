# The witness took the program's TCP port, and dialled only once

## Found by

The tester of the groups' fixes. No release had it.

## How it showed

A program could not bind the TCP port with its UDP port's number. After TCP had been rejected during a first join, every
later death took the silence to show.

## Cause

The witness always preferred that number, and never dialled a peer that it had tried before.

## Fix

A group's witness takes that number only if `ports` is set. A neighbour with no connection is dialled again every 5 s, and at
each join.

## Cost

A firewall that passes TCP on one port needs `ports` set to it.

## Test

`Witness.DialsAgainAfterARefusal` in tests/unit/runtime/witness_test.cpp, and
tests/reproducers/groups/witness-takes-the-programs-tcp-port.sh.

## Tried and failed

Nothing.
