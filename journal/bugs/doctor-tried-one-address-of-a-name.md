# The doctor tried only one address of a name

## Found by

The tester of the operator's tools.

## How it showed

Toward a name with an IPv4 and an IPv6 address, it blamed the firewall if the other doctor listened on the second. `send` got through.

## Cause

`--to` took the first address.

## Fix

Each address gets turns of 2 s until the timeout, and the error gives the cause for each.

## Cost

Up to 2 s for each address that does not answer.

## Test

`doctor/doctor-tries-one-address-of-a-name.py`.

## Tried and failed

Nothing.
