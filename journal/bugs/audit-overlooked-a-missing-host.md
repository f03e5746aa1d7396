# The audit overlooked a missing host

## Found by

The tester of the operator's tools.

## How it showed

Without the folder of a lost host that had only switches, the audit blamed the transport for the outage.

## Cause

It checked that every worker had a log, and not that every host had a folder.

## Fix

`audit` and `report` refuse fewer folders than the run had hosts, as the manual says.

## Cost

None.

## Test

`lab/audit-overlooks-a-missing-host.py`.

## Tried and failed

Nothing.
