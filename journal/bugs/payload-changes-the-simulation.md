# `--payload` changed a simulation's record

## Found by

The tester of the operator's tools.

## How it showed

With 30% loss the record differed for 8 seeds of 8.

## Cause

The simulator took every long packet for data and left its bytes out, which spoiled the probes of the packet size. It also
always corrupted a datagram's last packet, where real payloads could have any hit.

## Fix

It tells data by the packet's header, and corrupts the same packet with or without payloads.

## Cost

Simulated results under heavy loss or corruption change.

## Test

`Player.LeavingPayloadOutChangesNothingOnABadLink` in tests/unit/simulator/player_test.cpp.

## Tried and failed

Nothing.
