# `connect` to a dead rank waited for the silence, and blamed a firewall

## Found by

The tester of the NCCL plugins.

## How it showed

A rank gave out its first handle and died (`nccl/nccl-connect-misses-a-death`).

## Cause

A death shows as the end of a witness's connection, and there had been none.

## Fix

Connecting fails once three things have held for 3 s: the peer has never been reached, dials are answered with TCP resets, and ICMP says that its UDP port is
closed. That is a guess, so it fails only this rank's connections and is passed to nobody. `TAKETURNS_TRUST_CLOSED_PORTS=0` turns it off.

## Cost

A firewall that answers TCP with resets and UDP with ICMP, for the first 3 s of two processes' first contact, now fails them. Either answer alone does not, and nor does the usual
rule that rejects both by ICMP.

## Test

`Connecting.NamesARankThatDiedBeforeItWasDialled`. `RejectedDial.IsNoDeath` guards the other side.

## Tried and failed

Nothing.
