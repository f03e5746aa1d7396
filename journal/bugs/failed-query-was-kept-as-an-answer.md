# A failed query of the kernel was kept as its answer

## Found by

The tester of reports from other projects.

## How it showed

After 3 s without a free descriptor, a NIC stayed unused for good. In a sandbox without netlink, `TAKETURNS_INTERFACE` was ignored in silence. Either job then failed with its first NIC.

## Cause

A query that could not be sent read as "no route", or as a host with no addresses.

## Fix

An endpoint with several NICs opens its netlink socket at its start. What follows from an unanswered query is asked again 50 ms later. A list of interfaces that cannot be checked is an error that names netlink.

## Cost

One descriptor for an endpoint with several NICs.

## Test

`network/brief-lack-of-descriptors-loses-a-nic-for-good` and `network/list-of-nics-is-dropped-without-netlink`.

## Tried and failed

Nothing.
