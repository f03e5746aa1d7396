# Where no TCP passed, a finished rank's exit failed the rest

## Found by

The tester of the groups' fixes.

## How it showed

Two ranks that needed only each other failed `silence` after a third had finished and exited.

## Cause

Every lasting silence failed the group, although without a witness an exit is only a silence.

## Fix

A lasting silence fails the group only if the rank's witness is still connected or its packets still arrive. Otherwise the rank counts
as dead. One that was only frozen or cut off hears of its own death when it returns, and fails the group then.

## Cost

Without TCP, a frozen rank fails only the operations that need it, until it wakes.

## Test

`FinishedRanks.FailOnlyWhatNeedsThemWhereNoTcpPasses` and `FrozenRanks.*` in tests/sim/groups, and
tests/reproducers/groups/finished-rank-fails-the-rest-without-tcp.sh.

## Tried and failed

Deciding by ICMP was dropped on paper, since a network may pass nothing but UDP.
