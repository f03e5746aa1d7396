# The doctor accepted a far too low `nic_rate`

## Found by

The tester of the operator's tools.

## How it showed

With `--nic-rate 100Mbit` it said that the path carries at least 17Gbit, and asked for no change:
`doctor/doctor-accepts-a-far-too-low-nic-rate`.

## Cause

A load that did not fill the path was never compared with the stated rate.

## Fix

A lower bound that is a quarter above the stated rate asks for a change.

## Cost

None.

## Test

`Advice.ALowerBoundShowsThatTheStatedRateIsTooLow`. The script failed before.

## Tried and failed

Nothing.
