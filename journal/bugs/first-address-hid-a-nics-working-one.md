# A NIC's first address hid its working one

## Found by

The tester of reports from other projects.

## How it showed

A second NIC also had an address in 169.254.0.0/16. It carried nothing, and the group failed with the first NIC.

## Cause

A NIC announced the first address of each family that `getifaddrs` listed. Linux lists narrow scopes first, and that call gives neither scopes nor flags.

## Fix

Addresses are read through netlink and ranked by scope and state. One that has failed duplicate detection is left out. `Address::of_interface` and the doctor use the same list.
PyTorch's backend still has a list of its own.

## Cost

None.

## Test

`HostInterfaces.ListTheBestAddressFirst`, and `network/first-address-of-a-nic-hides-its-working-one`.

## Tried and failed

Nothing.
