# A group's members were resolved only once

## Found by

The tester of the clients.

## How it showed

A group failed at once if a member's name got its address only when that rank started. A stale or second address was never replaced.

## Cause

The bindings resolved each name before they made the group, and the ring was planned from the addresses.

## Fix

A `Directory` looks names up in the background until their ranks answer, and tries each address. The ring is planned from the text,
so ranks agree on it whatever their name servers say. A sender that is opened again toward another address says so in its abort, and
a receiver that this reaches opens again.

## Cost

A misspelt name fails the join at the timeout, and not the constructor. Two names of one host count as two hosts in a ring.

## Test

`MemberNames.*` in tests/sim/groups/members_test.cpp, and tests/reproducers/groups/group-member-must-resolve-at-the-start.sh.

## Tried and failed

Dialling by name through the transport was dropped on paper. Such a flow follows no invitation, so a rank behind NAT could not join.
