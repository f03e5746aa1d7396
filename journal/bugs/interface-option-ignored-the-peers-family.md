# `--interface` ignored the peer's address family

## Found by

The tester of the operator's tools: `network/interface-option-cannot-reach-an-ipv6-peer`.

## How it showed

`send` and `doctor` never reached an IPv6 peer if the named interface also had an IPv4 address.

## Cause

They always bound the interface's IPv4 address.

## Fix

They bind one of the peer's family and scope.

## Cost

With `--interface`, `send` looks the receiver's name up for up to 0.5 s before it starts. A name that has no answer by then,
or has both kinds of address, still gets IPv4.

## Test

`test_a_named_interface_sends_from_an_address_like_the_receivers`, which failed before.

## Tried and failed

A look-up with no limit outlasted `--timeout` under a silent name server, as the tester of this change showed (`network/interface-waits-for-the-name-server`).

A receiver that listens only on the IPv6 address of a name with both kinds is **still not reached** (`network/interface-option-misses-ipv6-of-a-dual-stack-name`).
An endpoint keeps to an interface by binding one of its addresses, so it has one family. Preferring IPv6 would fail a receiver on an IPv4 address instead.
Trying the other family at the timeout comes too late for a receiver with the same timeout. An endpoint would need a new option, to listen on both families of one device.
