# The audit called a prompt recovery on a slowed link slow

## Found by

The tester of the operator's tools.

## How it showed

A `degrade` lowered a link's rate, and a worker was killed for 50 ms. The audit found a record fault and exited 2
(`lab/audit-blames-an-outage-on-a-slowed-link`; 9 of 1,300 random scenarios).

## Cause

The time that an excused burst may take before and after its outage was figured at the links' full rates.

## Fix

It is figured at the rates, delays and detours that the burst met.

## Cost

None.

## Test

The script runs in CI, and failed before.

## Tried and failed

Nothing.
