# A rank of an earlier launch joined by invitation

## Found by

The tester of the core. No release had it.

## How it showed

A process that was left waiting by a failed launch, and was in no list of the next, added its data to that launch's sum.

## Cause

Its invitation drew the streams to it as if it were behind NAT, and the join compared only the shapes of the lists.

## Fix

A neighbour's greeting says where it lists itself. The join fails if that differs and the neighbour was reached only by its invitation.

## Cost

A rank behind NAT must list itself as the others list it, which the manual already asks.

## Test

`Strangers.*` in tests/sim/groups/members_test.cpp, and tests/reproducers/groups/unlisted-rank-of-an-earlier-launch-joins.sh.

## Tried and failed

Comparing whole lists was dropped on paper, since a host often resolves its own name to a loopback address.
