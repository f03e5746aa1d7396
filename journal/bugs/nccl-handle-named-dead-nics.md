# A handle named only NICs that had died

## Found by

The tester of the NCCL plugins.

## How it showed

`connect` failed after the silence although a NIC worked. That NIC had been down at the start (`nccl/handle-lacks-a-nic-that-came-back`), or was
the third under IPv6 (`nccl/handle-holds-only-two-ipv6-nics`).

## Cause

The addresses were listed once, as the endpoint opened. A handle had room for one further IPv6 address.

## Fix

Each handle and introduction lists all NICs afresh, with those that work first. The listener cannot see a silent loss, or one at the dialler's end, so more
addresses must fit too. Each is now stored as the bytes in which it differs from the one before, in 28 bytes in place of 20.

## Cost

On a host with several NICs, each new connection reads the statistics of the endpoint.

## Test

`LostNics.AHandleNamesEightAndFirstOneThatWorksNow`. The fuzzer `handles` covers the encoding.

## Tried and failed

Nothing.
