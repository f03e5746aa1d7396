# A change knew each process by one address

## Found by

The testers of membership, of earlier bugs and of PyTorch, in nine scripts.

## How it showed

`grow` stalled for `silence` and dropped the newcomer if a member's first NIC was dead, or the newcomer was behind NAT. Without the name server, `shrink` kept one rank.
A newcomer that asked over loopback was called dead, and a group of one at port 0 stopped its newcomer's endpoint. PyTorch gave out one address, which could be loopback or of the wrong family.

## Cause

A charter and an application each held one `Address`, which served both to name a process and to dial it. Every generation began with an empty directory.

## Fix

`Profile` holds a process's id, its name, the addresses that the name led to, and its NICs. Charters, applications and referrals carry it whole, and each directory begins with the last one's.
The listed address only names a process. Its route is each host's own, so loopback can be translated without the ranks' lists differing.
A newcomer probes the members that it asks, so their welcome passes NAT in a reply.

In PyTorch, `elastic.address()` lists every NIC, a newcomer listens in the member's family, and a job on one host keeps the address that leads to its store.

## Not done

A process states its own NICs, but not its route. One that listens on a wildcard cannot know it, and its own name often leads to loopback.
The join gathers records of one size, so a list holds 16 NICs with IPv4 or four with IPv6, working ones first. A session tells of the rest.

## Cost

Charters, applications and referrals are larger, and their format changed within wire version 5. The text that `elastic.address()` gives can now hold several addresses. The time of a change was not measured again.

## Test

`Addresses.*`, `GroupOfOne.GrowsAlthoughItListsNoPort`, and the scripts, such as `membership/newcomer-that-asks-over-loopback-is-called-dead` and `torch/job-on-one-host-cannot-grow-to-a-second`.
