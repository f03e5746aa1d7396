# The witness's TCP ports ignored `ports`

## Found by

The tester of the clients. No release had it.

## How it showed

Behind an access list that passed only the range, a death took the whole silence to show
(`groups/death-is-late-behind-a-firewall-for-the-port-range`).

## Cause

The witness dialled from an ephemeral port. It also listened on one if its UDP port's number was taken.

## Fix

With a range, it takes both from the range. If no other port is free, it dials from the one that it listens on. Two ranks that do so at once
get a single connection, on which each answers the other's greeting.

## Cost

An endpoint that finds no free TCP port in the range has no witness.

## Test

`Witness.ListensAndDialsWithinItsRange` and `NeedsOnlyOnePortEvenIfBothDial` in tests/unit/runtime/witness_test.cpp.

## Tried and failed

Nothing.
