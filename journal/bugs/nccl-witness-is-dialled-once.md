# The plugin dialled its witness only once

## Found by

The tester of the clients.

## How it showed

After a firewall had rejected TCP while two ranks connected, a kill took the whole silence to show
(`nccl/nccl-witness-is-dialled-only-once`).

## Cause

`PeerWatch` asked the witness to connect only in its constructors.

## Fix

It asks again every 5 s while the peer answers, as groups do.

## Cost

A TCP connection attempt every 5 s where TCP does not pass.

## Test

`Faults/OneEnd.NamesAKilledPeerOnceAFirewallLetsTcpPass`.

## Tried and failed

Nothing.
