# An interface was not used after it returned

## Found by

The tester of recorded histories.

## How it showed

After a flap of a host's second NIC, packets left by the wrong one for up to 10 s. After the interface was created anew,
they did so for ever.

## Cause

`Egress` kept the kernel's answers for 10 s, and looked the interface's index up only once.

## Fix

`Egress` follows netlink's notices of links, addresses and routes, and forgets its answers within 50 ms of one. That also
serves an endpoint that only replies.

## Cost

An endpoint that listens on one address holds one more descriptor, and makes one more system call each 50 ms while it sends.

## Test

`Egress.FollowsAnInterfaceThatReturns`.

## Tried and failed

Nothing.
