# A new address made one host into two

## Found by

The tester of collectives.

## How it showed

An unused interface gained an address while the ranks started. The same sum then had other bits.

## Cause

A host's identifier held all its IPv4 addresses, to tell clones of a running virtual machine apart.

## Fix

It holds the link-layer address of the host's oldest NIC instead, whatever that NIC's state and IP addresses are.

## Cost

Clones that also share that address are planned for as one host, which is slower but right. Removing that very NIC while the ranks start still splits the host.

## Test

`HostId.*`, and `groups/new-address-changes-the-bits-of-a-sum`.

## Tried and failed

The first fix took any oldest interface. Its tester showed that a bridge's address changes when a container joins it (`groups/new-container-changes-the-bits-of-a-sum`), so bridges and bonds no longer count.

Asking whether a member's address is local was rejected on paper. Members may be listed by names, which a rank looks up only for its peers.
