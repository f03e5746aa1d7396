# Spare addresses delayed the end of a long cut

## Found by

The tester of recorded histories.

## How it showed

A name had two addresses that could not be reached. After a cut of over 10 s, data moved 1.55 s late.

## Cause

Hellos went to one address at a time, for a second each.

## Fix

The address that worked last gets Hellos too, and a Challenge from it brings the search back.

## Cost

Twice the Hellos while other addresses are tried.

## Test

`PeerIdentity.SpareAddressesDoNotDelayTheEndOfALongCut`.

## Tried and failed

Nothing.
