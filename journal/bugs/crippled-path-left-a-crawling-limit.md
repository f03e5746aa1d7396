# A crippled path left a flow crawling after its repair

## Found by

The last tester of the record saw streams make no commit for 8 s. The fixer of streams found the cause.

## How it showed

After heavy loss, or a black hole for large packets, a flow on a healed path sent at 28 Kbit/s. Its streams showed `flowing`, with no commit for up to 45 s.

## Cause

The little that came through was taken for a policer's rate. The limit grows by 15% for each 16 packets, which at that rate take 7 s, and a flow with a backlog never pauses, so the limit did not expire.

## Fix

A limit below 160 packets a second ends after 0.5 s of sending without loss. In 400 simulated histories of faults, the slowest burst after the repair took 1.6 s, down from 7.0.

## Cost

A flow behind a real policer that slow floods it more often.

## Test

`CrippledPath.CarriesItsRateSoonAfterTheRepair`.

## Tried and failed

Steady heavy loss alone did not show it in the testbed. It takes several faults in a row, and a flow with little to send.
