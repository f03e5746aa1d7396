# `--interface` ignored the peer's address family

## Found by

The tester of the operator's tools: `tools/interface-option-cannot-reach-an-ipv6-peer`.

## How it showed

`send` and `doctor` never reached an IPv6 peer if the named interface also had an IPv4 address.

## Cause

They always bound the interface's IPv4 address.

## Fix

They bind one of the peer's family and scope.

## Cost

With `--interface`, `send` looks the receiver's name up once before it starts. A name that does not exist yet still gets IPv4.

## Test

`test_a_named_interface_sends_from_an_address_like_the_receivers`, which failed before.

## Tried and failed

Nothing.
